// Polls the manager and renders the page. The URL fragment selects the region whose graph is shown.
import { createHtml, createTable, setContent } from "./dom.js";
import { createGraph } from "./graph.js";
import { addLatencySample, createLatencyChart } from "./latency.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;

const sumValues = (items, key) => items.reduce((sum, item) => sum + item[key], 0);
const createState = (state) => createHtml("span", { class: state }, state.replace("_", " "));
const getFragment = (region) => "#" + encodeURIComponent(region.name);

async function fetchJson(path) {
  const response = await fetch("v1/" + path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.leader ? `open this page on the leader, ${body.leader}` : body.message);
  return body;
}

function renderRegions(regions, selected) {
  const rows = regions.map((region) => [
    createHtml("a", { href: getFragment(region), class: region === selected ? "selected" : "" }, region.name),
    createState(region.unavailable_count ? "unavailable" : region.degraded_count ? "degraded" : "healthy"),
    region.substation_count,
    region.component_count,
    region.missed_cycle_count,
    `${(region.latency_us / 1000).toFixed(1)} ms`,
  ]);
  setContent("regions", createTable(["Region", "Health", "Substations", "Components", "Missed", "Latency"], rows));
}

function renderNodes(nodes) {
  const labels = nodes
    .toSorted((a, b) => a.is_up - b.is_up)
    .map((node) => {
      const [health, suffix] = !node.is_up ? ["unavailable", " down"] : node.is_drained ? ["degraded", " drained"] : ["healthy", ""];
      return createHtml("span", { class: "label " + health, title: node.zone }, node.name + suffix);
    });
  setContent("nodes", labels);
}

function createProgress({ state, epoch, transfers }) {
  if (state === "applied") return `epoch ${epoch}`;
  const [value, max] = [sumValues(transfers, "completed_bytes"), sumValues(transfers, "total_bytes")];
  const toMebibytes = (sizeBytes) => Math.round(sizeBytes / 2 ** 20);
  return max === 0 ? "" : [createHtml("progress", { value, max }), ` ${toMebibytes(value)} of ${toMebibytes(max)} MiB`];
}

function renderChanges(changes) {
  const rows = changes.toReversed().map((change) => [
    change.id,
    createState(change.state),
    createProgress(change),
    new Date(change.submitted_us / 1000).toLocaleString(),
    change.submitted_by,
    createHtml("span", { title: change.reason }, [change.comment, change.reason.split("\n")[0]].filter(Boolean).join("\n")),
  ]);
  setContent("changes", createTable(["Change", "State", "Progress", "Submitted", "By", "Comment and reason"], rows));
}

async function refreshPage() {
  const status = await fetchJson("status");
  const regions = status.regions.toSorted((a, b) => b.unavailable_count - a.unavailable_count || b.degraded_count - a.degraded_count);
  const selected = regions.find((region) => getFragment(region) === location.hash) ?? regions[0];
  const counts = `${sumValues(regions, "substation_count")} substations · ${sumValues(regions, "component_count")} components`;
  setContent("summary", `epoch ${status.epoch} · ${counts} · leader ${status.leader}`);
  renderRegions(regions, selected);
  renderNodes(status.nodes);
  renderChanges(status.changes);
  if (!selected) return;
  addLatencySample(status.unix_us, Math.max(...regions.map((region) => region.latency_us)));
  setContent("latency", createLatencyChart(status.timing.deadline_us));
  const components = await fetchJson(`regions/${encodeURIComponent(selected.name)}/components`);
  setContent("graph-title", `Components of ${selected.name}`);
  setContent("graph", createGraph(components));
}

async function pollManager() {
  const error = await refreshPage().then(() => null, (failure) => failure);
  setContent("error", error ? `This page is out of date: ${error.message}` : "");
  document.getElementById("error").hidden = !error;
  document.querySelector("main").classList.toggle("stale", Boolean(error));
}

addEventListener("hashchange", pollManager);
for (;;) {
  await pollManager();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
