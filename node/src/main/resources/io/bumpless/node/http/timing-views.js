// Where the time of cycles goes, from the nodes' traces.

import {createElement} from "./dom.js";
import {formatDuration, formatEnum, formatNumber, formatTime} from "./format.js";
import {createLink, createSection, createTable} from "./widgets.js";

const LISTED_RELOCATION_COUNT = 10;

function createCauseName(status, {name}) {
  if (name === "") return "unknown";
  return status.nodes.some(node => node.name === name) ? createLink("node", name) : `substation ${name}`;
}

export function createLateCauseSection(status) {
  const causes = status.latency.late_causes;
  return causes.length > 0 && createSection("Late cycles in the last minute", createTable(causes, {
    "Waited for": cause => createCauseName(status, cause),
    Cycles: cause => formatNumber(cause.cycle_count),
    Example: cause => createElement("code", {}, `bumpless explain --timing ${cause.substation} ${cause.tick}`),
  }));
}

export function createRelocationSection({latency: {relocations}}) {
  return relocations.length > 0 && createSection("Latest relocations", createTable(relocations.slice(0, LISTED_RELOCATION_COUNT), {
    Time: relocation => formatTime(relocation.unix_us),
    "Slow worker": relocation => createLink("node", relocation.worker),
    Spare: relocation => createLink("node", relocation.spare),
    Replicas: relocation => formatNumber(relocation.replica_count),
    Cause: relocation => formatEnum(relocation.cause),
    "Behind its peers": relocation => formatDuration(relocation.lateness_us),
  }, relocation => relocation.sequence));
}

/** Returns the least of `boundsUs` that `quantile` of the histogram's samples keep. */
function formatBound({counts}, boundsUs, quantile) {
  let remainingCount = quantile * counts.reduce((sum, count) => sum + count, 0);
  const index = counts.findIndex(count => (remainingCount -= count) <= 0);
  return index < boundsUs.length ? formatDuration(boundsUs[index]) : `over ${formatDuration(boundsUs.at(-1))}`;
}

export function createPhaseSection({latency: {recent_phases, bounds_us}}) {
  return recent_phases.length > 0 && createSection("Phases in the last minute", createTable(recent_phases, {
    Phase: histogram => formatEnum(histogram.phase),
    "50% within": histogram => formatBound(histogram, bounds_us, 0.5),
    "99% within": histogram => formatBound(histogram, bounds_us, 0.99),
    "99.9% within": histogram => formatBound(histogram, bounds_us, 0.999),
  }, histogram => histogram.phase));
}

/** Returns the lateness of each node that has reported, by name. */
export function indexLateness(status) {
  return new Map(status.latency.nodes.map(node => [node.name, node]));
}

export function formatLateness(lateness) {
  return lateness !== undefined && formatDuration(lateness.wakeup_us + lateness.task_us + lateness.link_us);
}
