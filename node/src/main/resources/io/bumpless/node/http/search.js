// The search field, a combobox: "/" focuses it, the arrow keys select, and Enter opens.

import {queryLeader} from "./api.js";
import {createElement, updateChildren} from "./dom.js";
import {createNote, formatRoute} from "./widgets.js";

const MAX_RESULT_COUNT = 50;

const input = document.getElementById("search");
const list = document.getElementById("results");
let results = [];
let message = "";
let selectedIndex = 0;
let pendingSearch;

export function searchNames(query) {
  return queryLeader(`/search?query=${encodeURIComponent(query)}`);
}

function renderResults() {
  list.hidden = input.value.trim() === "" || document.activeElement !== input;
  input.setAttribute("aria-expanded", !list.hidden);
  input.setAttribute("aria-activedescendant", results.length > 0 ? `result-${selectedIndex}` : "");
  updateChildren(list, results.length === 0 && createNote(message), results.map(({kind, name, region}, index) =>
    createElement("a", {
      id: `result-${index}`, role: "option", tabindex: -1, "aria-selected": index === selectedIndex, href: formatRoute(kind, name, region),
    }, name, createElement("span", {class: "note"}, region && kind !== "region" ? `${kind} in ${region}` : kind))),
  results.length >= MAX_RESULT_COUNT && createNote(`Only the ${MAX_RESULT_COUNT} shortest matches are listed.`));
  list.children[selectedIndex]?.scrollIntoView({block: "nearest"});
}

async function updateResults() {
  const query = input.value;
  const outcome = await searchNames(query).then(
    found => [found, "Nothing has this name."], error => [[], `The search failed: ${error.message}`]);
  if (query !== input.value) return;
  [results, message] = outcome;
  selectedIndex = 0;
  renderResults();
}

function closeSearch() {
  input.value = "";
  results = [];
  document.getElementById("view").focus({preventScroll: true});
}

async function handleKey(event) {
  const offset = {ArrowDown: 1, ArrowUp: -1}[event.key];
  if (offset && results.length > 0) {
    event.preventDefault();
    selectedIndex = (selectedIndex + offset + results.length) % results.length;
    renderResults();
  } else if (event.key === "Enter") {
    await pendingSearch;
    list.querySelector("[aria-selected=true]")?.click();
  } else if (event.key === "Escape") {
    closeSearch();
  }
}

export function enableSearch() {
  input.addEventListener("input", () => pendingSearch = updateResults());
  input.addEventListener("keydown", handleKey);
  input.addEventListener("focus", renderResults);
  input.addEventListener("blur", renderResults);
  list.addEventListener("mousedown", event => event.preventDefault());
  list.addEventListener("click", closeSearch);
  document.addEventListener("keydown", event => {
    if (event.key === "/" && event.target !== input) {
      event.preventDefault();
      input.focus();
    }
  });
}
