package io.bumpless.worker.rehearsal;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Transport;
import io.bumpless.stream.StreamHub;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of rehearsals, shared between workers. A new version is rehearsed on what its new
 * producers compute, because their payloads may differ from the running versions'.
 */
public final class RehearsalExchange {
  private record Key(long epoch, int streamId) {}

  private final Transport transport;
  private final StreamHub hub;
  private final Map<Key, WorkerPeerMessage.RehearsalOutputs> outputs = new HashMap<>();
  private final Map<Key, Set<Runnable>> waitingRegions = new LinkedHashMap<>();
  private final Map<Key, Set<String>> waitingWorkers = new HashMap<>();

  public RehearsalExchange(Transport transport, StreamHub hub) {
    this.transport = transport;
    this.hub = hub;
  }

  /** Forgets all other epochs, except for requests that are ahead of {@code latestEpoch}. */
  public void retainEpochs(Set<Long> preparedEpochs, long latestEpoch) {
    for (Map<Key, ?> map : List.of(outputs, waitingRegions)) {
      map.keySet().removeIf(key -> !preparedEpochs.contains(key.epoch()));
    }
    waitingWorkers
        .keySet()
        .removeIf(key -> key.epoch() <= latestEpoch && !preparedEpochs.contains(key.epoch()));
  }

  public void handleFetch(String worker, WorkerPeerMessage.FetchRehearsal request) {
    Key key = new Key(request.epoch(), request.streamId());
    WorkerPeerMessage.RehearsalOutputs known = outputs.get(key);
    if (known == null) {
      waitingWorkers.computeIfAbsent(key, _ -> new TreeSet<>()).add(worker);
    } else {
      transport.send(worker, Transport.TrafficClass.BULK, known);
    }
  }

  public void addOutputs(WorkerPeerMessage.RehearsalOutputs added) {
    Key key = new Key(added.epoch(), added.streamId());
    outputs.put(key, added);
    Optional.ofNullable(waitingRegions.remove(key))
        .ifPresent(waiting -> waiting.forEach(Runnable::run));
    for (String worker : Objects.requireNonNullElse(waitingWorkers.remove(key), Set.<String>of())) {
      transport.send(worker, Transport.TrafficClass.BULK, added);
    }
  }

  /** Repeats the requests that have no answer yet. */
  public void checkTimeouts() {
    waitingRegions.keySet().forEach(this::sendFetch);
  }

  /** Returns a producer's outputs, or null; {@code onOutputs} then runs when they arrive. */
  WorkerPeerMessage.@Nullable RehearsalOutputs findOutputs(
      long epoch, int streamId, Runnable onOutputs) {
    Key key = new Key(epoch, streamId);
    WorkerPeerMessage.RehearsalOutputs known = outputs.get(key);
    if (known == null) {
      Set<Runnable> waiting = waitingRegions.computeIfAbsent(key, _ -> new LinkedHashSet<>());
      if (waiting.add(onOutputs) && waiting.size() == 1) {
        sendFetch(key);
      }
    }
    return known;
  }

  private void sendFetch(Key key) {
    for (String host : hub.getRoute(key.streamId()).publishers()) {
      transport.send(host, new WorkerPeerMessage.FetchRehearsal(key.epoch(), key.streamId()));
    }
  }
}
