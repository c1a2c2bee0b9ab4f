package io.bumpless.client.subscription;

import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes at two gateways, so that the loss or stall of one loses no output, and merges their
 * entries into one sequence of events per component.
 */
public final class SubscriptionRole implements Role {
  private static final int GATEWAY_COUNT = 2;
  private static final long RENEWAL_INTERVAL_NS = 500_000_000;
  private static final long GATEWAY_TIMEOUT_NS = 1_900_000_000;
  private static final long SILENCE_TIMEOUT_NS = 3_000_000_000L;

  /** Leaves room for the other fields in a request of 4,096 bytes. */
  private static final int MAX_NAME_BYTES_PER_REQUEST = 4_000;

  /** Takes events on the event loop. */
  public interface Listener {
    /** Returns false if it has no room for {@code events}. A later loss then covers them. */
    boolean offerEvents(List<SubscriptionEvent> events);

    /** Every gateway has rejected the subscription. The role keeps trying. */
    default void handleRejection(String reason) {}
  }

  private static final class Position {
    /** The end of the last entry that the listener has taken, or 0. */
    long nextTick;

    long lastEntryNs;
    SubscriptionEvent.@Nullable Cause interruption;
  }

  private final Environment environment;
  private final Supplier<List<String>> gateways;
  private final Listener listener;
  private final long everyNs;
  private final List<SubstationRequest.Subscribe> requests = new ArrayList<>();
  private final Map<String, Position> positionsByComponent = new LinkedHashMap<>();

  /** The time of the last answer, or of the selection, of each gateway in use. */
  private final Map<String, Long> answerTimesNs = new LinkedHashMap<>();

  private final Set<String> rejectingGateways = new HashSet<>();
  private int gatewayIndex;

  /** With a positive {@code every}, only the first output in each such period is delivered. */
  public SubscriptionRole(
      Environment environment,
      Supplier<List<String>> gateways,
      Collection<String> components,
      Duration every,
      Listener listener) {
    this.environment = environment;
    this.gateways = gateways;
    this.listener = listener;
    everyNs = every.toNanos();
    gatewayIndex = environment.random().nextInt();
    int sizeBytes = MAX_NAME_BYTES_PER_REQUEST;
    for (String component : new LinkedHashSet<>(components)) {
      positionsByComponent.put(component, new Position());
      int nameBytes = Short.BYTES + component.getBytes(StandardCharsets.UTF_8).length;
      sizeBytes += nameBytes;
      if (sizeBytes > MAX_NAME_BYTES_PER_REQUEST) {
        requests.add(new SubstationRequest.Subscribe(every.toMillis(), new ArrayList<>()));
        sizeBytes = nameBytes;
      }
      requests.getLast().components().add(component);
    }
  }

  @Override
  public void start() {
    // The first output does not wait for the start of a period.
    long startNs = environment.clock().getMonotonicNs() - everyNs;
    positionsByComponent.values().forEach(position -> position.lastEntryNs = startNs);
    environment.scheduler().schedule(0, this::renewSubscriptions);
    environment.scheduler().scheduleRepeating(RENEWAL_INTERVAL_NS, this::renewSubscriptions);
  }

  @Override
  public void handleMessage(String gateway, Message message) {
    long nowNs = environment.clock().getMonotonicNs();
    switch (message) {
      case SubstationReply.Outputs(var entries) ->
          entries.forEach(entry -> handleEntry(entry, nowNs));
      case SubstationReply.Subscribed(var unknownComponents) -> {
        answerTimesNs.replace(gateway, nowNs);
        rejectingGateways.remove(gateway);
        for (String component : unknownComponents) {
          reportInterruption(component, SubscriptionEvent.Cause.UNKNOWN_COMPONENT);
        }
      }
      case SubstationReply.Rejected(String reason) -> {
        answerTimesNs.remove(gateway);
        rejectingGateways.add(gateway);
        if (rejectingGateways.containsAll(gateways.get())) {
          rejectingGateways.clear();
          listener.handleRejection(reason);
        }
      }
      default -> {}
    }
  }

  @Override
  public boolean finishTurn() {
    return false;
  }

  private void handleEntry(SubstationReply.OutputEntry entry, long nowNs) {
    Position position = positionsByComponent.get(entry.component());
    if (position == null || entry.tick() < position.nextTick) {
      return;
    }
    position.lastEntryNs = nowNs;
    position.interruption = null;
    boolean hasGap = position.nextTick != 0 && entry.firstTick() > position.nextTick;
    if (entry.kind() == ValueKind.ABSENT) {
      // The other gateway may still cover the gap.
      position.nextTick = hasGap ? position.nextTick : entry.endTick();
      return;
    }
    var output =
        new SubscriptionEvent.Output(
            entry.component(),
            entry.tick(),
            entry.unixUs(),
            entry.epoch(),
            entry.kind() == ValueKind.FAILED,
            entry.payloadType(),
            entry.payload());
    List<SubscriptionEvent> events =
        hasGap
            ? List.of(
                new SubscriptionEvent.Loss(entry.component(), position.nextTick, entry.firstTick()),
                output)
            : List.of(output);
    if (listener.offerEvents(events)) {
      position.nextTick = entry.endTick();
    } else if (position.nextTick == 0) {
      position.nextTick = entry.tick();
    }
  }

  private void renewSubscriptions() {
    long nowNs = environment.clock().getMonotonicNs();
    answerTimesNs.values().removeIf(answerNs -> nowNs - answerNs > GATEWAY_TIMEOUT_NS);
    List<String> names = gateways.get();
    while (answerTimesNs.size() < Math.min(GATEWAY_COUNT, names.size())) {
      answerTimesNs.putIfAbsent(names.get(Math.floorMod(gatewayIndex++, names.size())), nowNs);
    }
    for (String gateway : answerTimesNs.keySet()) {
      for (SubstationRequest.Subscribe request : requests) {
        environment.transport().send(gateway, Transport.TrafficClass.BULK, request);
      }
    }
    positionsByComponent.forEach(
        (component, position) -> {
          if (position.interruption == null
              && nowNs - position.lastEntryNs > everyNs + SILENCE_TIMEOUT_NS) {
            reportInterruption(component, SubscriptionEvent.Cause.UNAVAILABLE);
          }
        });
  }

  private void reportInterruption(String component, SubscriptionEvent.Cause cause) {
    Position position = positionsByComponent.get(component);
    if (position != null
        && position.interruption != cause
        && listener.offerEvents(List.of(new SubscriptionEvent.Interruption(component, cause)))) {
      position.interruption = cause;
    }
  }
}
