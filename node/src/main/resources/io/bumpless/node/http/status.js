// Polls the leader, and renders the view that the URL's fragment names.

import {fetchStatus} from "./api.js";
import {renderBanner} from "./banner.js";
import {renderChange, renderChanges} from "./change-views.js";
import {updateChildren} from "./dom.js";
import {recordLatencies} from "./latency.js";
import {renderComponent, renderMatches, renderOverview, renderRegion, renderSubstation} from "./network-views.js";
import {renderNode, renderNodes} from "./node-views.js";
import {enableSearch} from "./search.js";
import {createBadge, createNote} from "./widgets.js";

const POLL_INTERVAL_MS = 1000;
const BANNER_INTERVAL_MS = 250;
const RENDERERS = new Map(Object.entries({
  region: renderRegion, component: renderComponent, substation: renderSubstation, find: renderMatches,
  changes: renderChanges, change: renderChange, nodes: renderNodes, node: renderNode,
}));

const view = document.getElementById("view");
const viewFailure = document.getElementById("view-failure");
let status = null;
let receivedMs = 0;
let pollFailure = "";
let pendingRoute = null;

function updateBanner() {
  renderBanner(status, Date.now() - receivedMs, pollFailure);
}

async function updateView() {
  const route = location.hash;
  if (status === null || pendingRoute === route) return;
  pendingRoute = route;
  try {
    const [kind, ...parameters] = route.slice(1).split("/").map(decodeURIComponent);
    const content = await (RENDERERS.get(kind) ?? renderOverview)(status, ...parameters);
    if (route !== location.hash) return;
    updateChildren(view, content);
    updateChildren(viewFailure);
  } catch (error) {
    if (route !== location.hash) return;
    if (error.code === "not_found") {
      updateChildren(view, createNote(`Not found: ${error.message}`));
      updateChildren(viewFailure);
    } else {
      updateChildren(viewFailure, createBadge(`This view is not current: ${error.message}`, "critical"));
    }
  } finally {
    if (pendingRoute === route) pendingRoute = null;
  }
}

function handleNavigation() {
  for (const link of document.querySelectorAll("nav > a")) {
    link.ariaCurrent = link.hash === (location.hash || "#overview") ? "page" : null;
  }
  view.replaceChildren(createNote("Loading…"));
  view.focus({preventScroll: true});
  scrollTo(0, 0);
  updateView();
}

async function pollStatus() {
  const startMs = performance.now();
  try {
    status = await fetchStatus();
    receivedMs = Date.now();
    pollFailure = "";
    recordLatencies(status);
    updateView();
  } catch (error) {
    pollFailure = error.message;
  }
  setTimeout(pollStatus, startMs + POLL_INTERVAL_MS - performance.now());
  updateBanner();
}

addEventListener("hashchange", handleNavigation);
setInterval(updateBanner, BANNER_INTERVAL_MS);
enableSearch();
handleNavigation();
pollStatus();
