package io.bumpless.rig.scenario;

import io.bumpless.model.NodeRole;
import io.bumpless.model.file.Entry;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.protocol.api.ChangeState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the events of a scenario, and checks that each of them can fire. */
final class EventReader {
  private static final double MAX_LINK_DELAY_SECONDS = 60;
  private static final double MAX_CLOCK_OFFSET_MS = 1e12;

  private enum FaultName {
    KILL,
    WIPE,
    STALE_DISK,
    PAUSE,
    STALL,
    PARTITION,
    SLOW_LINK,
    CLOCK_SKEW
  }

  private final ClusterSize cluster;
  private final long durationUs;
  private final ChangeFileReader files;
  private final Map<String, Trigger> triggersByChangeId = new HashMap<>();

  EventReader(ClusterSize cluster, long durationUs, ChangeFileReader files) {
    this.cluster = cluster;
    this.durationUs = durationUs;
    this.files = files;
  }

  List<Scenario.Event> readEvents(Entry list) {
    List<Entry> entries = list.getElements();
    List<Scenario.Event> events = new ArrayList<>();
    for (Entry entry : entries) {
      Trigger trigger = readTrigger(entry);
      events.add(
          new Scenario.Event(
              trigger,
              entry.get("apply").isPresent() ? readChange(entry, trigger) : readFault(entry)));
    }
    for (int index = 0; index < events.size(); index++) {
      checkTriggerChain(entries.get(index), events.get(index).trigger());
    }
    return events;
  }

  private Trigger readTrigger(Entry event) {
    Entry condition = event.get("when");
    Entry time = event.get("at_s");
    if (time.isPresent() && (condition.isPresent() || event.get("after_ms").isPresent())) {
      event.addError("at_s excludes when and after_ms");
    }
    if (condition.isPresent()) {
      condition.checkKeys("change", "state");
      return new Trigger.OnChange(
          condition.get("change").getString(),
          condition.get("state").getEnum(ChangeState.class),
          Durations.readMilliseconds(event.get("after_ms"), Durations.MAX_SECONDS));
    }
    long delayUs = Durations.readSeconds(time, 0);
    if (delayUs > durationUs) {
      time.addError("the event is after duration_s");
    }
    return new Trigger.AtTime(delayUs);
  }

  private Action readChange(Entry event, Trigger trigger) {
    checkEventKeys(event, "apply", "base", "id", "expect");
    String id = event.get("id").getString();
    if (id.equals(Scenario.INITIAL_CHANGE_ID)
        || triggersByChangeId.putIfAbsent(id, trigger) != null) {
      event.get("id").addError("duplicate change id \"" + id + "\"");
    }
    Set<ChangeState> expectedStates = new HashSet<>();
    for (Entry element : event.get("expect").getElements()) {
      String name = element.getString();
      Stream.of(ChangeState.values())
          .filter(state -> state.isFinal() && state.name().equalsIgnoreCase(name))
          .findFirst()
          .ifPresentOrElse(
              expectedStates::add,
              () -> element.addError("\"" + name + "\" is not applied, refused or rolled_back"));
    }
    return new Action.Change(
        id,
        files.readChange(event.get("apply")),
        event.get("base").isPresent() ? files.readBase(event.get("base")) : null,
        expectedStates.isEmpty() ? Set.of(ChangeState.APPLIED) : expectedStates);
  }

  private Action readFault(Entry event) {
    FaultEffect effect = readEffect(event);
    List<String> nodes =
        event.get("nodes").getStrings().stream().flatMap(this::expandNodeName).toList();
    if (nodes.isEmpty()) {
      event.get("nodes").addError("expected at least one node");
    }
    List<String> knownNames = cluster.getNames();
    for (String node : nodes) {
      if (!node.equals(Action.Fault.MANAGER_LEADER) && !knownNames.contains(node)) {
        event.get("nodes").addError("the cluster has no node \"" + node + "\"");
      }
    }
    Entry duration = event.get("for_s");
    return new Action.Fault(
        effect,
        nodes,
        duration.isPresent()
            ? OptionalLong.of(Durations.readSeconds(duration, 0))
            : OptionalLong.empty());
  }

  /** A name such as {@code worker-*} stands for every node of that role. */
  private Stream<String> expandNodeName(String name) {
    return Stream.of(NodeRole.values())
        .filter(role -> name.equals(role.name().toLowerCase(Locale.ROOT) + "-*"))
        .findFirst()
        .map(role -> cluster.getNames(role).stream())
        .orElse(Stream.of(name));
  }

  private static FaultEffect readEffect(Entry event) {
    FaultName name = event.get("fault").getEnum(FaultName.class);
    switch (name) {
      case KILL, WIPE, STALE_DISK, PAUSE -> checkEventKeys(event, "fault", "nodes", "for_s");
      case STALL -> checkEventKeys(event, "fault", "nodes", "for_s", "scale");
      case PARTITION -> checkEventKeys(event, "fault", "nodes", "for_s", "one_way");
      case SLOW_LINK -> checkEventKeys(event, "fault", "nodes", "for_s", "delay_ms", "mbit_s");
      case CLOCK_SKEW -> checkEventKeys(event, "fault", "nodes", "for_s", "offset_ms");
    }
    return switch (name) {
      case KILL -> new FaultEffect.Kill(FaultEffect.Disk.CURRENT);
      case WIPE -> new FaultEffect.Kill(FaultEffect.Disk.EMPTY);
      case STALE_DISK -> new FaultEffect.Kill(FaultEffect.Disk.STALE);
      case PAUSE -> new FaultEffect.Pause();
      case STALL -> new FaultEffect.Stall(event.get("scale").getDouble(0.01, 100, 1));
      case PARTITION -> new FaultEffect.Partition(event.get("one_way").getBoolean(false));
      case SLOW_LINK ->
          new FaultEffect.SlowLink(
              Durations.readMilliseconds(event.get("delay_ms"), MAX_LINK_DELAY_SECONDS),
              event.get("mbit_s").getDouble(0.001, 1e6, Double.POSITIVE_INFINITY));
      case CLOCK_SKEW ->
          new FaultEffect.ClockSkew(
              Math.round(
                  1e3
                      * event
                          .get("offset_ms")
                          .getDouble(-MAX_CLOCK_OFFSET_MS, MAX_CLOCK_OFFSET_MS)));
    };
  }

  /**
   * Follows {@code when} from change to change, which must lead to a time or the initial network.
   */
  private void checkTriggerChain(Entry event, Trigger firstTrigger) {
    Set<String> visitedIds = new HashSet<>();
    Trigger trigger = firstTrigger;
    while (trigger instanceof Trigger.OnChange(String id, var _, var _)
        && !id.equals(Scenario.INITIAL_CHANGE_ID)) {
      if (!visitedIds.add(id)) {
        event.get("when").addError("change \"" + id + "\" waits for itself");
        return;
      }
      trigger = triggersByChangeId.get(id);
      if (trigger == null) {
        event.get("when").addError("no event has id \"" + id + "\"");
      }
    }
  }

  private static void checkEventKeys(Entry event, String... actionKeys) {
    event.checkKeys(
        Stream.concat(Stream.of("at_s", "when", "after_ms"), Stream.of(actionKeys))
            .toArray(String[]::new));
  }
}
