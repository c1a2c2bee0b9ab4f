import {queryLeader} from "./api.js";
import {createElement} from "./dom.js";
import {formatBytes, formatDuration, formatTickTime, formatTime} from "./format.js";
import {createBadge, createColumns, createHeading, createLink, createList, createNote, createProperties, createSection, createTable} from "./widgets.js";

const LISTED_CHANGE_COUNT = 100;
const LEVELS_BY_STATE = {applied: "healthy", held: "warning", refused: "critical", rolled_back: "critical"};

function createBadges(change) {
  return [
    createBadge(change.state, change.reverted_by ? "notice" : LEVELS_BY_STATE[change.state] ?? "notice"),
    change.reverted_id && [" ", createBadge("revert", "warning")],
    change.reverted_by && [" ", createBadge("reverted", "critical")],
  ];
}

function createProse(text) {
  return text && createElement("span", {class: "prose"}, text);
}

function formatUser(user) {
  return user || "the managers";
}

function createRegionLinks(change) {
  return createList(change.regions.map(name => createLink("region", name)));
}

export function createChangeTable(changes, extraColumns = {}) {
  return createTable(changes.toReversed(), {
    Change: change => createLink("change", change.id),
    State: createBadges,
    Regions: change => change.regions.length > 2 ? `${change.regions.length} regions` : createRegionLinks(change),
    By: change => formatUser(change.submitted_by),
    ...extraColumns,
  }, change => change.id);
}

export async function renderChanges(status) {
  const afterSequence = Math.max(0, (status.changes.at(-1)?.sequence ?? 0) - LISTED_CHANGE_COUNT);
  const [changes, {actions}] = await Promise.all([queryLeader(`/changes?after=${afterSequence}`), queryLeader("/administration")]);
  const olderUnfinished = status.changes.filter(change => change.sequence <= afterSequence && change.finished_us === 0);
  return [
    createSection("Latest changes", createChangeTable([...olderUnfinished, ...changes], {
      Submitted: change => formatTime(change.submitted_us),
      Note: change => createProse((change.reason || change.comment).split("\n")[0]),
    }), afterSequence > 0 && createNote(`These are the last ${LISTED_CHANGE_COUNT} changes and all unfinished ones.`)),
    createSection("Administration and resolutions", createTable(actions.toReversed(), {
      Time: action => formatTime(action.unix_us),
      By: action => formatUser(action.user),
      Action: action => createProse(action.description),
      Comment: action => createProse(action.comment),
    }, action => action.unix_us)),
  ];
}

let cachedEdits = {key: "", edits: []};

/** The differences can be large, and change only with the state. */
async function createEditTable({id, state, finished_us, substations}) {
  const key = `${state} ${id}`;
  if (cachedEdits.key !== key) cachedEdits = {key, edits: await queryLeader(`/changes/${encodeURIComponent(id)}/edits`)};
  if (finished_us > 0 && cachedEdits.edits.length + substations.length === 0) {
    return createNote("Its edits are not kept, because it cannot be reverted.");
  }
  return createTable(cachedEdits.edits, {
    Kind: edit => edit.kind,
    Name: edit => edit.name && createLink("find", edit.name),
    Field: edit => edit.field,
    Before: edit => edit.before !== null && createElement("del", {class: "prose"}, edit.before),
    After: edit => edit.after !== null && createElement("ins", {class: "prose"}, edit.after),
  });
}

function createShadowSection({region, report}) {
  const computeSum = counts => counts.reduce((sum, count) => sum + count, 0);
  return createSection(`Shadow run in ${region}`, createProperties({
    Ticks: report.tick_count,
    "Failed steps": computeSum(report.components.map(steps => steps.failure_count)),
    "Last failure": createProse(report.components.find(steps => steps.last_failure)?.last_failure ?? ""),
    "Commands that differ": `${computeSum(Object.values(report.differing_command_counts))} of ${report.command_count}`,
    Stopped: createProse(report.stop_reason),
  }));
}

export async function renderChange(status, id) {
  const change = await queryLeader(`/changes/${encodeURIComponent(id)}?wait_ms=0`);
  const formatStage = unixUs => unixUs > 0 && `${formatDuration(unixUs - change.submitted_us)} after submission`;
  return [
    createHeading("Change", id, createBadges(change)),
    createColumns(
      createSection("Record", createProperties({
        Comment: createProse(change.comment),
        Reverts: change.reverted_id && createLink("change", change.reverted_id),
        "Reverted by": change.reverted_by && createLink("change", change.reverted_by),
        Rollout: change.rollout_id,
        "Submitted by": formatUser(change.submitted_by),
        "Committed by": change.committed_us > 0 && formatUser(change.decided_by),
        "Decided by": change.committed_us === 0 && change.decided_by,
        Regions: createRegionLinks(change),
        Substations: change.substations.length > 0 && change.substations.length,
      })),
      createSection("Progress", createProperties({
        Submitted: formatTime(change.submitted_us),
        Committed: formatStage(change.committed_us),
        Finished: formatStage(change.finished_us),
        Epoch: change.epoch > 0 && change.epoch,
        "Activation tick": change.activation_tick > 0 && `${change.activation_tick} (${formatTickTime(change.activation_tick, status.timing)})`,
        Reason: createProse(change.reason),
        Warnings: createProse(change.warnings.join("\n")),
      }))),
    change.transfers.length > 0 && createSection("State transfers", createTable(change.transfers, {
      Component: transfer => createLink("find", transfer.component),
      Node: transfer => createLink("node", transfer.node),
      Kind: transfer => transfer.is_migration ? "migration" : "copy",
      Progress: ({completed_bytes, total_bytes}) => [
        createElement("progress", {value: completed_bytes, max: total_bytes}), ` ${formatBytes(completed_bytes)} of ${formatBytes(total_bytes)}`],
    }, transfer => transfer.component)),
    createSection("Differences", await createEditTable(change).catch(error => createNote(`Not available: ${error.message}`))),
    change.rehearsals.length > 0 && createSection("Rehearsal", createTable(change.rehearsals, {
      Component: rehearsal => createLink("find", rehearsal.component),
      Steps: rehearsal => rehearsal.step_count,
      "Outputs that differ from the running version": rehearsal => rehearsal.differing_step_count,
      "Step time": rehearsal => formatDuration(rehearsal.step_time_ns / 1e3),
    }, rehearsal => rehearsal.component)),
    change.shadow_runs.map(createShadowSection),
  ];
}
