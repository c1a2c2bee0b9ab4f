import {queryLeader} from "./api.js";
import {createChangeTable} from "./change-views.js";
import {createElement} from "./dom.js";
import {formatBytes, formatCount, formatDuration, formatEnum, formatNumber, formatTickTime} from "./format.js";
import {createGraph} from "./graph.js";
import {createLatencyChart} from "./latency.js";
import {searchNames} from "./search.js";
import {createLateCauseSection, createPhaseSection, createRelocationSection} from "./timing-views.js";
import {
  createBadge, createColumns, createHeading, createLink, createList, createNote, createProblemSection, createProperties, createSection,
  createTable, formatRoute,
} from "./widgets.js";

const LEVELS_BY_HEALTH = {unavailable: "critical", degraded: "warning", healthy: "healthy"};
const RECENT_CHANGE_COUNT = 5;

function fetchRegion(name) {
  return Promise.all(["components", "substations"].map(part => queryLeader(`/regions/${encodeURIComponent(name)}/${part}`)));
}

/** Looks up the entry `name`, which a change may have moved out of `regionName`. Returns its region's name and content. */
async function fetchRegionOf(kind, name, regionName) {
  const content = await fetchRegion(regionName).catch(error => error.code === "not_found" ? [[], []] : Promise.reject(error));
  if (content.flat().some(entry => entry.name === name)) return [regionName, ...content];
  const match = (await searchNames(name)).find(candidate => candidate.kind === kind && candidate.name === name);
  return match ? [match.region, ...await fetchRegion(match.region)] : [regionName, [], []];
}

function createHealthBadge({health}) {
  return createBadge(health, LEVELS_BY_HEALTH[health]);
}

function createComponentBadge({problems: [problem]}) {
  return problem ? createBadge(problem.kind, problem.severity) : createBadge("healthy", "healthy");
}

function createSubstationBadge({is_reported, silence_us}) {
  if (!is_reported) return createBadge("unknown", "critical");
  return silence_us > 0 ? createBadge(`silent for ${formatDuration(silence_us)}`, "warning") : createBadge("sending", "healthy");
}

function formatLatency(region) {
  return region.latency_us > 0 ? formatDuration(region.latency_us) : "no commands";
}

function formatMissedCount(region) {
  return region.is_missed_count_known ? formatNumber(region.missed_cycle_count) : "unknown";
}

function formatRecentMisses(substations) {
  if (!substations.every(substation => substation.is_reported)) return "unknown";
  return formatNumber(substations.reduce((sum, substation) => sum + substation.recent_missed_count, 0));
}

function createTotals({regions, nodes, epoch}) {
  const formatSum = field => formatNumber(regions.reduce((sum, region) => sum + region[field], 0));
  return createElement("div", {class: "totals", "data-key": "totals"}, Object.entries({
    Substations: formatSum("substation_count"),
    Components: formatSum("component_count"),
    "Nodes up": `${nodes.filter(node => node.is_up).length} of ${nodes.length}`,
    "Missed cycles of current regions": regions.every(region => region.is_missed_count_known) ? formatSum("missed_cycle_count") : "unknown",
    Epoch: epoch,
  }).map(([label, value]) => createElement("div", {}, createElement("strong", {}, value), label)));
}

/** Shows regions or areas, the least healthy first. */
function createTiles(parts, getRoute, formatNote) {
  const byHealth = Object.keys(LEVELS_BY_HEALTH).flatMap(health => parts.filter(part => part.health === health));
  return createElement("div", {class: "tiles"}, byHealth.map(part =>
    createElement("a", {href: getRoute(part), class: LEVELS_BY_HEALTH[part.health]},
      createElement("strong", {}, part.name), createHealthBadge(part), createElement("span", {class: "note"}, formatNote(part)))));
}

function createRegionTiles(regions) {
  return createTiles(regions, region => formatRoute("region", region.name),
    region => `${formatLatency(region)} · ${formatMissedCount(region)} missed`);
}

function createAreaSection(title, regions, isShown) {
  const areas = regions.flatMap(region => region.areas.filter(isShown).map(area => ({...area, region: region.name})));
  return areas.length > 0 && createSection(title, createTiles(areas, area => formatRoute("region", area.region), area =>
    [formatLatency(area), `${formatNumber(area.recent_missed_count)} missed in the last minute`, ...area.problem_kinds.map(formatEnum)].join(" · ")));
}

export function renderOverview(status) {
  const changes = status.changes.filter((change, index) => change.finished_us === 0 || index >= status.changes.length - RECENT_CHANGE_COUNT);
  return [
    createTotals(status),
    createProblemSection(status.problems),
    createLateCauseSection(status),
    createSection("Regions", status.regions.length > 0 ? createRegionTiles(status.regions) : createNote("None.")),
    createAreaSection("Affected areas", status.regions, area => area.problem_kinds.length + area.recent_missed_count > 0),
    createColumns(
      status.timing && createSection("Worst cycle latency", createLatencyChart(status.timing.deadline_us)),
      createSection("Latest changes", createChangeTable(changes))),
    createRelocationSection(status),
    createPhaseSection(status),
  ];
}

export async function renderRegion(status, name) {
  const region = status.regions.find(candidate => candidate.name === name);
  if (!region) return createNote(`There is no region ${name}.`);
  const [components, substations] = await fetchRegion(name);
  const isAffected = substation => substation.silence_us + substation.recent_missed_count > 0;
  return [
    createHeading("Region", name, createHealthBadge(region)),
    createProblemSection(status.problems.filter(problem => problem.region === name)),
    createColumns(
      createSection("Worst cycle latency", createLatencyChart(status.timing.deadline_us, name)),
      createSection("Details", createProperties({
        Size: `${formatCount(substations.length, "substation")}, ${formatCount(components.length, "component")}`,
        Latency: formatLatency(region),
        "Missed cycles in total": formatMissedCount(region),
        "Last checkpoint": region.cut_tick > 0 ? formatTickTime(region.cut_tick, status.timing) : "none yet",
        [`Among the cluster's last ${formatCount(status.changes.length, "change")}`]: createList(status.changes.filter(change => change.regions.includes(name))
          .slice(-RECENT_CHANGE_COUNT).reverse().map(change => createLink("change", change.id))),
      }))),
    createAreaSection("Areas", [region], () => true),
    createSection("Data flow", createGraph(components)),
    createSection("Substations", createTable(substations.toSorted((first, second) => isAffected(second) - isAffected(first)), {
      Substation: substation => createLink("substation", substation.name, name),
      ...(region.areas.length > 0 && {Area: substation => substation.group}),
      Inputs: createSubstationBadge,
      "Missed in the last minute": substation => formatRecentMisses([substation]),
      "Command from": substation => createLink("component", substation.command_from, name),
    })),
    createSection("Components", createTable(components.toSorted((first, second) => second.problems.length - first.problems.length), {
      Component: component => createLink("component", component.name, name),
      Health: createComponentBadge,
      Type: component => component.type,
      Version: component => component.version,
      "Ready replicas": component => `${component.ready_nodes.length} of ${component.nodes.length}`,
      "Mean step": ({steps}) => steps && formatDuration(steps.mean_ns / 1e3),
      Declared: component => formatDuration(component.wcet_us),
      State: component => formatBytes(component.state_bytes),
    })),
  ];
}

function createStepProperties({steps, wcet_us}) {
  if (steps === null) return createNote("No replica has sent a sample to this leader yet.");
  return createProperties({
    "Mean step time": formatDuration(steps.mean_ns / 1e3),
    "Longest recent step": formatDuration(steps.max_ns / 1e3),
    "Declared worst case": formatDuration(wcet_us),
    "Overruns, all replicas": formatNumber(steps.overrun_count),
    "Failed steps, all replicas": formatNumber(steps.failed_count),
    ...steps.metrics,
  });
}

export async function renderComponent(status, name, linkedRegion) {
  const [regionName, components, substations] = await fetchRegionOf("component", name, linkedRegion);
  const component = components.find(candidate => candidate.name === name);
  if (!component) return renderMatches(status, name);
  const substationNames = new Set(substations.map(substation => substation.name));
  const createLinks = names => createList(names.map(item => createLink(substationNames.has(item) ? "substation" : "component", item, regionName)));
  const consumers = [...components.filter(other => other.inputs.includes(name)), ...substations.filter(other => other.command_from === name)];
  return [
    createHeading("Component", name, createComponentBadge(component)),
    createProblemSection(component.problems),
    createColumns(
      createSection("Details", createProperties({
        Region: createLink("region", regionName),
        Type: component.type,
        Version: component.version,
        Hosts: createList(component.nodes.map(node => [createLink("node", node), !component.ready_nodes.includes(node) && " (not ready)"])),
        State: formatBytes(component.state_bytes),
        Inputs: createLinks(component.inputs),
        "Delayed inputs": createList(component.delayed_inputs.map(input => createLink("find", input))),
        Consumers: createLinks(consumers.map(consumer => consumer.name)),
        "Delayed consumers": createList(component.delayed_consumers.map(consumer => createLink("find", consumer))),
        "Region's misses, last minute": formatRecentMisses(substations),
      })),
      createSection("Steps and declared metrics", createStepProperties(component))),
  ];
}

export async function renderSubstation(status, name, linkedRegion) {
  const [regionName, components, substations] = await fetchRegionOf("substation", name, linkedRegion);
  const substation = substations.find(candidate => candidate.name === name);
  if (!substation) return renderMatches(status, name);
  const createLinks = isSelected => createList(components.filter(isSelected)
    .map(component => [createLink("component", component.name, regionName), ` (version ${component.version})`]));
  return [
    createHeading("Substation", name, createSubstationBadge(substation)),
    createSection("Details", createProperties({
      Region: createLink("region", regionName),
      "Input group": substation.group,
      Gateways: createList(substation.gateways.map(gateway => createLink("node", gateway))),
      "Missed in the last minute": formatRecentMisses([substation]),
      "Read by": createLinks(component => component.inputs.includes(name)),
      "Command from": createLinks(component => component.name === substation.command_from),
    })),
    createProblemSection(status.problems.filter(problem => problem.region === regionName)),
  ];
}

/** Resolves a name whose kind or region is unknown. A group has no view, so it leads to the region `regionName`. */
export async function renderMatches(status, name, regionName) {
  const matches = (await searchNames(name)).filter(match => match.name === name);
  if (matches.length === 0 && regionName && (await fetchRegion(regionName))[1].some(substation => substation.group === name)) {
    return renderRegion(status, regionName);
  }
  if (matches.length === 0) return createNote(`The running network has no region, substation or component ${name}.`);
  if (matches.length === 1 && location.hash === formatRoute("find", name, regionName)) {
    location.replace(formatRoute(matches[0].kind, name, matches[0].region));
  }
  return createSection("Matches", createTable(matches, {
    Name: match => createLink(match.kind, name, match.region),
    Kind: match => match.kind,
  }));
}
