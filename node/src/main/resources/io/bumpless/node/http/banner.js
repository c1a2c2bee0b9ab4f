// The line that says whether all is well, and how old the data is.

import {formatCount, formatDuration, formatEnum} from "./format.js";

const STALE_AGE_MS = 2500;

const isRetired = node => node.is_drained && node.replica_count === 0;

function summarizeStatus({regions, nodes, problems}) {
  const countRegions = health => regions.filter(region => region.health === health).length;
  const findings = [
    [countRegions("unavailable"), "region", "unavailable"],
    [countRegions("degraded"), "region", "degraded"],
    [nodes.filter(node => !node.is_up && !isRetired(node)).length, "node", "down"],
  ].filter(([count]) => count > 0).map(([count, noun, state]) => `${formatCount(count, noun)} ${state}`).join(", ");
  if (countRegions("unavailable") > 0) return ["critical", `Outage: ${findings}`];
  if (problems.some(problem => problem.kind === "cycles_missed")) return ["critical", `Cycles are being missed: ${findings}`];
  if (findings) return ["warning", `Needs attention: ${findings}`];
  if (problems.some(problem => problem.severity !== "notice")) return ["warning", `Needs attention: ${formatEnum(problems[0].kind)}`];
  const missedCount = regions.reduce((sum, region) => sum + region.recent_missed_count, 0);
  if (missedCount > 0) return ["warning", `On time now, but ${formatCount(missedCount, "cycle")} missed in the last minute`];
  if (regions.length === 0) return ["notice", "All nodes are up, and no network is applied"];
  return ["healthy", `All is well: ${formatCount(regions.length, "region")} on time, ${formatCount(nodes.filter(node => node.is_up).length, "node")} up`];
}

/** Shows `status`, which is `ageMs` old or null. `failure` says why there is no newer one. */
export function renderBanner(status, ageMs, failure) {
  const isStale = status === null || ageMs > STALE_AGE_MS;
  const [level, text] = isStale ? ["stale", `State unknown: ${failure || "waiting for the leader"}`] : summarizeStatus(status);
  const verdict = document.getElementById("verdict");
  if (verdict.textContent !== text) verdict.textContent = text;
  document.title = `${text} · bumpless`;
  document.body.classList.toggle("outdated", isStale);
  document.getElementById("banner").className = level;
  const age = ageMs < 60_000 ? `${Math.max(1, Math.round(ageMs / 1e3))} s` : formatDuration(ageMs * 1e3);
  document.getElementById("age").textContent = status === null ? "" : [
    status.safeguards.includes("freeze") && "Changes are frozen",
    status.safeguards.includes("second_approver") && "Changes need a second approver",
    `Data from ${status.leader}, ${age} old`,
  ].filter(Boolean).join(" · ");
}
