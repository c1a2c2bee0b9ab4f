// Plots the latency samples of the last two minutes against the deadline.
import { createSvg } from "./dom.js";

const WINDOW_US = 120e6;
const [LEFT, RIGHT, TOP, BOTTOM] = [56, 590, 8, 150];

let samples = [];

export function addLatencySample(unixUs, latencyUs) {
  samples = samples.filter((sample) => sample.unixUs > unixUs - WINDOW_US && sample.unixUs < unixUs);
  samples.push({ unixUs, latencyUs });
}

export function createLatencyChart(deadlineUs) {
  const newest = samples.at(-1);
  const maxUs = 1.15 * Math.max(deadlineUs, ...samples.map((sample) => sample.latencyUs));
  const getX = (unixUs) => RIGHT - ((RIGHT - LEFT) * (newest.unixUs - unixUs)) / WINDOW_US;
  const getY = (latencyUs) => BOTTOM - ((BOTTOM - TOP) * latencyUs) / maxUs;
  const createLabel = (x, y, text, anchor = "end") => createSvg("text", { x, y, "text-anchor": anchor }, text);
  const createLevel = (latencyUs, className) => [
    createSvg("path", { class: className, d: `M${LEFT},${getY(latencyUs)}H${RIGHT}` }),
    createLabel(LEFT - 6, getY(latencyUs) + 4, `${latencyUs / 1000} ms`),
  ];
  const points = samples.map((sample) => `${getX(sample.unixUs)},${getY(sample.latencyUs)}`).join(" ");
  return createSvg(
    "svg",
    { viewBox: "0 0 600 175", role: "img", "aria-label": "Latency over the last two minutes" },
    createLevel(0, "axis"),
    createLevel(deadlineUs, "deadline"),
    createLabel(RIGHT, getY(deadlineUs) - 5, "deadline"),
    createLabel(LEFT, BOTTOM + 15, "2 min ago", "start"),
    createLabel(RIGHT, BOTTOM + 15, `now: ${(newest.latencyUs / 1000).toFixed(1)} ms`),
    createSvg("polyline", { class: "series", points }),
    createSvg("circle", { class: "series", cx: RIGHT, cy: getY(newest.latencyUs), r: 2 }),
  );
}
