package io.bumpless.manager.maintenance;

import io.bumpless.manager.dispute.DisputeDescriptions;
import io.bumpless.manager.dispute.DisputeRecord;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The edits of one {@link LogEntry.Resolve} while it is being planned, and the lines that explain
 * them to an operator.
 */
public final class Resolution {
  private static final int MAX_LISTED_NAME_COUNT = 5;

  /** What a resolution does. The simulator counts these. */
  public enum Kind {
    QUORUM_LOWERED,
    QUORUM_RESTORED,
    DISPUTE_STARTED,
    COMPONENTS_STOPPED,
    COMPONENTS_FENCED,
    CANDIDATES_REQUESTED,
    RECOMPUTATION_STARTED,
    RECOMPUTATION_AGREED,
    VOTE_AWAITED,
    VOTE_ABANDONED,
    STATE_SELECTED,
    SELECTION_LOGGED,
    HISTORY_LOST,
    CRASH_REPORTED,
    COMPONENT_FAILED,
    STATE_LOST,
    CUT_DIGEST_RECORDED
  }

  private record Action(Kind kind, String format) {}

  private final Map<Integer, Hosting> hostings = new TreeMap<>();
  private final Map<Integer, ComponentTrust> trusts = new TreeMap<>();
  private final Map<Action, List<String>> namesByAction = new LinkedHashMap<>();

  private final Map<Integer, Long> cutTicks = new TreeMap<>();

  public void updateDisputes(DeployedComponent component, UnaryOperator<DisputeRecord> update) {
    updateTrust(component, trust -> trust.withDisputes(update.apply(trust.disputes())));
  }

  public void addFailure(DeployedComponent component, ForcedFailure failure) {
    updateTrust(component, trust -> trust.withFailure(failure));
    describe(
        failure.hasPlaceholderState() ? Kind.STATE_LOST : Kind.COMPONENT_FAILED,
        DisputeDescriptions.describeFailure("%s", failure),
        component.spec().name());
  }

  /**
   * Makes {@code component} replay from its snapshot after {@code tick}, ahead of the rest of its
   * region.
   */
  public void setCut(DeployedComponent component, long tick, @Nullable Integer digest) {
    cutTicks.put(component.streamId(), tick);
    updateTrust(component, trust -> trust.withCutDigest(digest));
  }

  public boolean hasKind(Kind kind) {
    return getKinds().contains(kind);
  }

  void setHosting(DeployedComponent component, Hosting hosting) {
    hostings.put(component.streamId(), hosting);
  }

  public void updateTrust(DeployedComponent component, UnaryOperator<ComponentTrust> update) {
    trusts.put(
        component.streamId(),
        update.apply(trusts.getOrDefault(component.streamId(), component.trust())));
  }

  /** Adds {@code name} to the line whose {@code format} has {@code %s} in place of the names. */
  public void describe(Kind kind, String format, String name) {
    namesByAction.computeIfAbsent(new Action(kind, format), _ -> new ArrayList<>()).add(name);
  }

  boolean isEmpty() {
    return hostings.isEmpty() && trusts.isEmpty();
  }

  List<Kind> getKinds() {
    return namesByAction.keySet().stream().map(Action::kind).toList();
  }

  LogEntry.Resolve createEntry(long baseVersion, LogEntry.Origin origin) {
    List<String> lines = new ArrayList<>();
    namesByAction.forEach(
        (action, names) -> lines.add(action.format().replace("%s", joinNames(names))));
    return new LogEntry.Resolve(baseVersion, hostings, trusts, lines, origin, List.of(), cutTicks);
  }

  private static String joinNames(List<String> names) {
    int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
    return omittedCount <= 0
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, MAX_LISTED_NAME_COUNT))
            + " and "
            + omittedCount
            + " more";
  }
}
