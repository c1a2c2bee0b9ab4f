import {getManagerUrl, queryLeader} from "./api.js";
import {createElement} from "./dom.js";
import {formatBytes, formatDuration, formatNumber, formatTickTime} from "./format.js";
import {formatLateness, indexLateness} from "./timing-views.js";
import {createBadge, createColumns, createHeading, createLink, createNote, createProblemSection, createProperties, createSection, createTable} from "./widgets.js";

function listProblems(status, node) {
  return status.problems.filter(problem => !problem.region && problem.subjects[0] === node.name);
}

function createStateBadges(status, node, lateness) {
  const [problem] = listProblems(status, node);
  return [
    problem ? createBadge(problem.kind.replace(/^(node|gateway)_/, ""), "critical") : createBadge("up", "healthy"),
    node.is_drained && [" ", createBadge("drained", "notice")],
    lateness?.is_slow && [" ", createBadge("slow", "warning")],
  ];
}

export function renderNodes(status) {
  const problems = status.problems.filter(problem => !problem.region);
  const affectedNames = new Set(problems.map(problem => problem.subjects[0]));
  const latenessByName = indexLateness(status);
  const nodes = status.nodes.toSorted((first, second) => affectedNames.has(second.name) - affectedNames.has(first.name));
  return [
    createProblemSection(problems),
    createSection("Nodes", createTable(nodes, {
      Node: node => createLink("node", node.name),
      State: node => createStateBadges(status, node, latenessByName.get(node.name)),
      Role: node => node.name === status.leader ? "manager (leader)" : node.role,
      Zone: node => node.zone,
      "Replicas or groups": node => node.role !== "manager" && formatNumber(node.replica_count),
      "Clock offset": node => node.role !== "manager" && node.is_up && formatDuration(node.clock_offset_us),
      "Behind its peers": node => formatLateness(latenessByName.get(node.name)),
    })),
  ];
}

/** The leader confirms a positive verdict for a while, so the view shows the previous one meanwhile. */
let stopCheck = {name: "", verdict: null, isPending: false, finishedMs: 0};
const MAX_VERDICT_AGE_MS = 5000;

function createStopVerdict(name) {
  if (stopCheck.name !== name) stopCheck = {name, verdict: null, isPending: false, finishedMs: 0};
  const check = stopCheck;
  if (!check.isPending) {
    check.isPending = true;
    queryLeader(`/nodes/${encodeURIComponent(name)}/safe-to-stop`, MAX_VERDICT_AGE_MS).catch(() => null)
      .then(verdict => Object.assign(check, {verdict, isPending: false, finishedMs: performance.now()}));
  }
  if (check.verdict === null || performance.now() - check.finishedMs > MAX_VERDICT_AGE_MS) return createNote("Checking…");
  return [
    check.verdict.is_safe ? createBadge("safe to stop", "healthy") : createBadge("not safe to stop", "warning"),
    createElement("ul", {}, check.verdict.reasons.map(reason => createElement("li", {}, reason))),
  ];
}

export function renderNode(status, name) {
  const node = status.nodes.find(candidate => candidate.name === name);
  if (!node) return createNote(`There is no node ${name}.`);
  const isReporting = node.is_up && node.role !== "manager";
  const formatHistoryStart = tick => tick > 0 && status.timing !== null && formatTickTime(tick, status.timing);
  const url = getManagerUrl(name) ?? "";
  const lateness = indexLateness(status).get(name);
  return [
    createHeading("Node", name, createStateBadges(status, node, lateness)),
    createProblemSection(listProblems(status, node)),
    createColumns(
      createSection("Details", createProperties({
        Role: node.role,
        Zone: node.zone,
        "Status page": url && createElement("a", {href: url}, url),
        Replicas: node.role === "worker" && formatNumber(node.replica_count),
        "Input groups": node.role === "gateway" && formatNumber(node.replica_count),
        "Clock offset": isReporting && formatDuration(node.clock_offset_us),
        "Behind its peers": formatLateness(lateness),
        "Differing outputs": isReporting && formatNumber(node.divergence_count),
        "Failed steps": isReporting && node.role === "worker" && formatNumber(node.failed_step_count),
        "Seal log": node.retention_limit_bytes > 0 && `${formatBytes(node.retained_bytes)} of ${formatBytes(node.retention_limit_bytes)}`,
        "Commands since": formatHistoryStart(node.history.first_result_tick),
        "Inputs since": formatHistoryStart(node.history.first_input_tick),
      })),
      createSection("Maintenance", createStopVerdict(name))),
  ];
}
