package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.EpochBarrier;
import io.bumpless.protocol.GatewayAssignment.StreamReader;
import io.bumpless.protocol.ResultPeerMessage.BarrierAnswer;
import io.bumpless.protocol.ResultPeerMessage.BarrierQuery;
import io.bumpless.runtime.Environment;
import io.bumpless.stream.StreamHub;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when a gateway may pass on the values of a new epoch: once no resolution can fail an
 * earlier step from which they were computed. See {@link EpochBarrier}.
 */
public final class EpochBarriers {
  private static final long RETRY_INTERVAL_NS = 10_000_000;

  /** Equals no route's generation. */
  private static final long UNKNOWN_GENERATION = -1;

  /** Whether some earlier ticks are final. */
  public enum Verdict {
    PENDING,
    FINAL,

    /**
     * They are, but possibly by a resolution that this gateway has not applied. The frames that
     * were withheld must be requested again.
     */
    FINAL_AFTER_RESUBSCRIBE
  }

  /** The readers of one kind on this gateway. */
  public interface LocalReaders {
    /** Judges the ticks before {@code endTick}. They are pending if the group is not hosted. */
    Verdict checkTicks(StreamReader reader, long endTick);
  }

  private final Environment environment;
  private final StreamHub hub;
  private final Map<StreamReader, List<EpochBarrier>> barriersByReader = new HashMap<>();
  private final Map<Integer, List<String>> gatewaysByGroup = new HashMap<>();
  private final Map<BarrierQuery, Long> answeredGenerations = new HashMap<>();
  private final Set<BarrierQuery> recentQueries = new HashSet<>();
  private final Set<Runnable> retries = new LinkedHashSet<>();
  private LocalReaders commandReaders = (_, _) -> Verdict.PENDING;
  private LocalReaders linkReaders = (_, _) -> Verdict.PENDING;
  private long latestEpoch;
  private boolean isRetryScheduled;

  public EpochBarriers(Environment environment, StreamHub hub) {
    this.environment = environment;
    this.hub = hub;
  }

  void setCommandReaders(LocalReaders readers) {
    commandReaders = readers;
  }

  public void setLinkReaders(LocalReaders readers) {
    linkReaders = readers;
  }

  /** Call it before the readers get {@code assignment}. */
  public void applyAssignment(GatewayAssignment assignment) {
    latestEpoch = assignment.latestEpoch();
    barriersByReader.clear();
    for (EpochBarrier barrier : assignment.barriers()) {
      barriersByReader.computeIfAbsent(barrier.reader(), _ -> new ArrayList<>()).add(barrier);
    }
    gatewaysByGroup.clear();
    assignment.directory().forEach(group -> gatewaysByGroup.put(group.groupId(), group.gateways()));
    answeredGenerations.clear();
  }

  /**
   * Judges the barriers of {@code reader} from {@code firstEpoch} to {@code lastEpoch}.
   *
   * @param tick a tick of {@code lastEpoch}, which bounds an activation tick that is not logged yet
   * @param retry runs soon if the verdict is pending
   */
  public Verdict checkBarriers(
      StreamReader reader, long firstEpoch, long lastEpoch, long tick, Runnable retry) {
    boolean isPending = lastEpoch > latestEpoch;
    boolean needsResubscribe = false;
    for (EpochBarrier barrier : barriersByReader.getOrDefault(reader, List.of())) {
      if (barrier.epoch().number() >= firstEpoch && barrier.epoch().number() <= lastEpoch) {
        long endTick = Math.min(tick, barrier.epoch().activationTick());
        for (StreamReader predecessor : barrier.predecessors()) {
          Verdict verdict = checkLocalReader(predecessor, endTick);
          if (verdict == Verdict.PENDING && predecessor.groupId() != reader.groupId()) {
            verdict = checkRemoteReaders(new BarrierQuery(predecessor, endTick));
          }
          isPending |= verdict == Verdict.PENDING;
          needsResubscribe |= verdict == Verdict.FINAL_AFTER_RESUBSCRIBE;
        }
      }
    }
    if (isPending) {
      scheduleRetry(retry);
      return Verdict.PENDING;
    }
    return needsResubscribe ? Verdict.FINAL_AFTER_RESUBSCRIBE : Verdict.FINAL;
  }

  void handleQuery(String peer, BarrierQuery query) {
    Verdict verdict = checkLocalReader(query.reader(), query.endTick());
    if (verdict != Verdict.PENDING) {
      long generation = verdict == Verdict.FINAL ? getGeneration(query) : UNKNOWN_GENERATION;
      environment.transport().send(peer, new BarrierAnswer(query, generation));
    }
  }

  void handleAnswer(BarrierAnswer answer) {
    answeredGenerations.put(answer.query(), answer.generation());
    runRetries();
  }

  private Verdict checkLocalReader(StreamReader reader, long endTick) {
    return (reader.isDelayedLink() ? linkReaders : commandReaders).checkTicks(reader, endTick);
  }

  private Verdict checkRemoteReaders(BarrierQuery query) {
    Long generation = answeredGenerations.get(query);
    if (generation != null) {
      return generation == getGeneration(query) ? Verdict.FINAL : Verdict.FINAL_AFTER_RESUBSCRIBE;
    }
    if (recentQueries.add(query)) {
      for (String gateway : gatewaysByGroup.getOrDefault(query.reader().groupId(), List.of())) {
        if (!gateway.equals(environment.nodeName())) {
          environment.transport().send(gateway, query);
        }
      }
    }
    return Verdict.PENDING;
  }

  private long getGeneration(BarrierQuery query) {
    return hub.getRoute(query.reader().streamId()).generation();
  }

  private void scheduleRetry(Runnable retry) {
    retries.add(retry);
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      environment
          .scheduler()
          .schedule(
              RETRY_INTERVAL_NS,
              () -> {
                isRetryScheduled = false;
                recentQueries.clear();
                runRetries();
              });
    }
  }

  private void runRetries() {
    List<Runnable> due = List.copyOf(retries);
    retries.clear();
    due.forEach(Runnable::run);
  }
}
