package io.bumpless.manager.maintenance;

import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.protocol.RecordedOutputs;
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

  /** Bounds the statuses that report recorded outputs, and the entry that logs them. */
  private static final long MAX_COLLECTED_OUTPUT_COUNT = 100_000;

  /** What a resolution does. The simulator counts these. */
  public enum Kind {
    QUORUM_LOWERED,
    QUORUM_RESTORED,
    RECOMPUTATION_STARTED,
    RECOMPUTATION_AGREED,
    FENCE_REMOVED,
    COMPONENT_FAILED,
    STATE_LOST,
    OUTPUTS_REQUESTED,
    CUT_DIGEST_RECORDED
  }

  private record Action(Kind kind, String format) {}

  private final Map<Integer, Hosting> hostings = new TreeMap<>();
  private final Map<Integer, ComponentTrust> trusts = new TreeMap<>();
  private final Map<Action, List<String>> namesByAction = new LinkedHashMap<>();

  private final List<Long> requeuedEpochs = new ArrayList<>();
  private long outputBytes;
  private long collectedOutputCount;

  /** Returns true if this entry can take {@code outputCount} further outputs, or has none yet. */
  boolean reserveCollection(long outputCount) {
    if (collectedOutputCount > 0
        && collectedOutputCount + outputCount > MAX_COLLECTED_OUTPUT_COUNT) {
      return false;
    }
    collectedOutputCount += outputCount;
    return true;
  }

  /** Requests the recorded outputs of {@code component}. Returns false if that was done before. */
  boolean requestOutputs(DeployedComponent component) {
    if (component.trust().isCollectingOutputs()) {
      return false;
    }
    updateTrust(component, trust -> trust.withOutputCollection(true));
    describe(Kind.OUTPUTS_REQUESTED, "collecting the past outputs of %s", component.spec().name());
    return true;
  }

  /** Returns {@code outputs}, with references for the oldest if the entry lacks the capacity. */
  @Nullable RecordedOutputs reserveOutputs(@Nullable RecordedOutputs outputs) {
    if (outputs == null) {
      return null;
    }
    RecordedOutputs logged = outputs.limitPayloads(RecordedOutputs.MAX_PAYLOAD_BYTES - outputBytes);
    outputBytes += logged.countPayloadBytes();
    return logged;
  }

  void requeueChange(long epoch) {
    requeuedEpochs.add(epoch);
  }

  void setHosting(DeployedComponent component, Hosting hosting) {
    hostings.put(component.streamId(), hosting);
  }

  void updateTrust(DeployedComponent component, UnaryOperator<ComponentTrust> update) {
    trusts.put(
        component.streamId(),
        update.apply(trusts.getOrDefault(component.streamId(), component.trust())));
  }

  /** Adds {@code name} to the line whose {@code format} has {@code %s} in place of the names. */
  void describe(Kind kind, String format, String name) {
    namesByAction.computeIfAbsent(new Action(kind, format), _ -> new ArrayList<>()).add(name);
  }

  boolean isEmpty() {
    return hostings.isEmpty() && trusts.isEmpty() && requeuedEpochs.isEmpty();
  }

  List<Kind> getKinds() {
    return namesByAction.keySet().stream().map(Action::kind).toList();
  }

  LogEntry.Resolve createEntry(long baseVersion, LogEntry.Origin origin) {
    List<String> lines = new ArrayList<>();
    namesByAction.forEach(
        (action, names) -> lines.add(action.format().replace("%s", joinNames(names))));
    return new LogEntry.Resolve(baseVersion, hostings, trusts, lines, origin, requeuedEpochs);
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
