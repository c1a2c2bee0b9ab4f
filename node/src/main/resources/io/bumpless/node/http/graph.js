// Draws one region's components in columns by their distance from the sensors, coloured by version.
import { createHtml, createSvg } from "./dom.js";

const COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#6a3d9a", "#7f7f7f"];
const COLUMN_WIDTH = 170;
const ROW_HEIGHT = 17;
const MAX_DRAWN_EDGES = 10000;

/** Returns the components in topological layers. An input that is no component is a substation. */
function computeLayers(components) {
  const remaining = new Map(components.map((component) => [component.name, component]));
  const layers = [];
  for (;;) {
    const layer = [...remaining.values()].filter(({ inputs }) => !inputs.some((input) => remaining.has(input)));
    if (layer.length === 0) return layers;
    layer.forEach(({ name }) => remaining.delete(name));
    layers.push(layer.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true })));
  }
}

function createVertex(component, { x, y }, colour) {
  const readyCount = component.ready_nodes.length;
  const health = readyCount === 0 ? "unavailable" : readyCount < component.nodes.length ? "degraded" : "healthy";
  const details = `${component.name}\n${component.type} version ${component.version}
hosts: ${component.nodes.join(", ")}\nready: ${component.ready_nodes.join(", ")}`;
  return createSvg(
    "g",
    {},
    createSvg("title", {}, details),
    createSvg("circle", { class: health, cx: x, cy: y, r: 5.5, fill: colour }),
    createSvg("text", { x: x + 10, y: y + 4, stroke: "white", "stroke-width": 4, "paint-order": "stroke" }, component.name),
  );
}

function createLegendEntry(colour, text) {
  const swatch = createSvg("svg", { viewBox: "-1 -1 2 2" }, createSvg("circle", { r: 1, fill: colour }));
  return createHtml("span", { class: "label" }, swatch, text);
}

export function createGraph(components) {
  const layers = computeLayers(components);
  const height = ROW_HEIGHT * Math.max(1, ...layers.map((layer) => layer.length));
  const positions = new Map(
    layers.flatMap((layer, column) =>
      layer.map(({ name }, row) => [name, { x: 10 + column * COLUMN_WIDTH, y: (height * (row + 0.5)) / layer.length }]),
    ),
  );
  const edges = components.flatMap(({ name, inputs }) =>
    inputs.filter((input) => positions.has(input)).map((input) => {
      const [from, to] = [positions.get(input), positions.get(name)];
      return `M${from.x},${from.y}H${to.x - 50}C${to.x - 20},${from.y} ${to.x - 30},${to.y} ${to.x},${to.y}`;
    }),
  );
  const byVersion = Map.groupBy(components, ({ version }) => version);
  const versions = [...byVersion.keys()].sort();
  const getColour = (version) => COLOURS[versions.indexOf(version) % COLOURS.length];
  const drawing = createSvg(
    "svg",
    { width: layers.length * COLUMN_WIDTH, height },
    createSvg("path", { class: "edge", d: edges.length <= MAX_DRAWN_EDGES ? edges.join("") : "" }),
    components.map((component) => createVertex(component, positions.get(component.name), getColour(component.version))),
  );
  return [
    ...versions.map((version) => createLegendEntry(getColour(version), `version ${version}: ${byVersion.get(version).length}`)),
    "An outline marks a replica that is not ready.",
    edges.length > MAX_DRAWN_EDGES ? ` The ${edges.length} links are not drawn.` : "",
    createHtml("div", { class: "scroll" }, drawing),
  ];
}
