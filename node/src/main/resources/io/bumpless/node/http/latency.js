// The latency of the last two minutes. The scale ends above the deadline, so a spike cannot flatten the rest.

import {createSvgElement} from "./dom.js";
import {formatDuration} from "./format.js";
import {createNote} from "./widgets.js";

const WINDOW_MS = 120_000;
const DEADLINE_FRACTION = 0.8;
const [LEFT, RIGHT, TOP, BOTTOM] = [62, 636, 6, 140];

let samples = [];

export function recordLatencies(status) {
  const previous = samples.at(-1)?.regions;
  const regions = new Map(status.regions.map(region => [region.name, {
    latencyUs: region.latency_us,
    missedCount: region.is_missed_count_known ? region.missed_cycle_counter : undefined,
    hasMisses: region.health === "unavailable" || region.missed_cycle_counter > previous?.get(region.name)?.missedCount,
  }]));
  samples = [...listRecentSamples(), {timeMs: performance.now(), regions}];
}

function listRecentSamples() {
  return samples.filter(sample => performance.now() - sample.timeMs < WINDOW_MS);
}

function listPoints(regionName) {
  return listRecentSamples().map(({timeMs, regions}) => {
    const selected = [...regions].filter(([name]) => !regionName || name === regionName).map(([, region]) => region);
    return {
      ageMs: samples.at(-1).timeMs - timeMs,
      latencyUs: Math.max(0, ...selected.map(region => region.latencyUs)),
      hasMisses: selected.some(region => region.hasMisses),
    };
  });
}

/** Draws the region `regionName`, or without it the worst of all regions. */
export function createLatencyChart(deadlineUs, regionName) {
  const points = listPoints(regionName);
  const getY = latencyUs => BOTTOM - Math.min(1, DEADLINE_FRACTION * latencyUs / deadlineUs) * (BOTTOM - TOP);
  const gridLines = [0, deadlineUs / 2, deadlineUs].map(latencyUs => [
    createSvgElement("path", {d: `M${LEFT} ${getY(latencyUs)}H${RIGHT}`, class: latencyUs === deadlineUs ? "deadline" : "grid"}),
    createSvgElement("text", {x: LEFT - 8, y: getY(latencyUs) + 4, "text-anchor": "end"}, `${latencyUs / 1e3} ms`),
  ]);
  const bars = points.map(({ageMs, latencyUs, hasMisses}) => {
    const y = hasMisses ? TOP : getY(latencyUs);
    return createSvgElement("rect", {
      x: RIGHT - 4 - ageMs / WINDOW_MS * (RIGHT - LEFT - 4), y, width: 4, height: BOTTOM - y,
      class: hasMisses || latencyUs > deadlineUs ? "bar critical" : "bar notice",
    }, createSvgElement("title", {}, latencyUs > 0 ? formatDuration(latencyUs) : "no command"));
  });
  const worstUs = Math.max(0, ...points.map(point => point.latencyUs));
  const summary = worstUs > 0 ? `The worst was ${formatDuration(worstUs)}.` : "No command was delivered.";
  return [
    createSvgElement("svg", {class: "chart", viewBox: "0 0 640 162", role: "img", "aria-label": `Cycle latency. ${summary}`},
      bars, gridLines,
      createSvgElement("text", {x: LEFT + 4, y: getY(deadlineUs) - 6}, "deadline"),
      createSvgElement("text", {x: LEFT, y: 158}, "2 min earlier"),
      createSvgElement("text", {x: RIGHT, y: 158, "text-anchor": "end"}, "latest")),
    createNote(`${summary} A red bar marks missed cycles, and a gap means no data.`),
  ];
}
