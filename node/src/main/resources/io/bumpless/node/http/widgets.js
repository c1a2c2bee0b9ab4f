// The elements that several views share.

import {createElement} from "./dom.js";
import {formatEnum, formatNumber} from "./format.js";

const MAX_ROW_COUNT = 1000;

export function formatRoute(...segments) {
  return `#${segments.filter(Boolean).map(encodeURIComponent).join("/")}`;
}

/** Links to the view of `name`. A component or substation needs its `region`. */
export function createLink(kind, name, region) {
  return createElement("a", {href: formatRoute(kind, name, region)}, name);
}

export function createList(items) {
  return items.length === 0 ? "none" : items.map((item, index) => [index > 0 && ", ", item]);
}

export function createBadge(text, level) {
  return createElement("span", {class: `badge ${level}`}, formatEnum(text));
}

export function createNote(text) {
  return createElement("p", {class: "note"}, text);
}

export function createHeading(kind, name, ...badges) {
  return createElement("h1", {}, createElement("span", {class: "note"}, kind), " ", name, " ", badges);
}

export function createSection(title, ...children) {
  return createElement("section", {"data-key": title}, createElement("h2", {}, title), children);
}

export function createColumns(...sections) {
  return createElement("div", {class: "columns"}, sections);
}

/** Lists `valuesByLabel`, without the entries whose value is false or empty. */
export function createProperties(valuesByLabel) {
  return createElement("dl", {}, Object.entries(valuesByLabel)
    .filter(([, value]) => value !== false && value !== "")
    .map(([label, value]) => [createElement("dt", {}, label), createElement("dd", {"data-key": label}, value)]));
}

/** Shows a row for each of `items`. `columns` maps each title to a function from an item to its cell. */
export function createTable(items, columns, getKey = item => item.name) {
  if (items.length === 0) return createNote("None.");
  const header = createElement("tr", {}, Object.keys(columns).map(title => createElement("th", {scope: "col"}, title)));
  const rows = items.slice(0, MAX_ROW_COUNT).map(item => createElement("tr", {"data-key": getKey(item)},
    Object.values(columns).map(createCell => createElement("td", {}, createCell(item)))));
  return [
    createElement("div", {class: "scroll"},
      createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, rows))),
    items.length > rows.length && createNote(`These are the first ${formatNumber(rows.length)} of ${formatNumber(items.length)} rows.`),
  ];
}

function createSubjectLinks({region, subjects, subject_count}) {
  const links = subjects.slice(0, 3).map(name => createLink(region ? "find" : "node", name, region));
  return links.length > 0 && [createList(links), subject_count > links.length && ` and ${formatNumber(subject_count - links.length)} more`];
}

function formatAreas({areas, area_count}) {
  return area_count > 0 && (area_count === 1 ? `, area ${areas[0]}` : `, ${formatNumber(area_count)} areas`);
}

export function createProblemSection(problems) {
  return problems.length > 0 && createSection("Problems", createTable(problems, {
    Problem: problem => createBadge(problem.kind, problem.severity),
    Region: problem => problem.region && [createLink("region", problem.region), formatAreas(problem)],
    Cause: problem => createElement("span", {class: "prose"}, problem.description.split("`")
      .map((text, index) => index % 2 === 1 ? createElement("code", {}, text) : text)),
    Affects: createSubjectLinks,
  }, problem => `${problem.kind} ${problem.region || problem.subjects[0]}`));
}
