package io.bumpless.worker.shadow;

import io.bumpless.engine.State;
import io.bumpless.protocol.ShadowPlan;
import io.bumpless.worker.recovery.StateSink;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.transfer.SnapshotClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Copies the states of a shadow run's members as of one tick. */
final class ShadowStates {
  private final List<Sink> sinks = new ArrayList<>();
  private int completedCount;
  private boolean hasFailed;

  ShadowStates(ReplicaServices services, List<ShadowPlan.Member> members, long tick) {
    Map<ShadowPlan.StateSource, List<Integer>> streamIdsBySource = new LinkedHashMap<>();
    for (ShadowPlan.Member member : members) {
      if (member.source() != null) {
        streamIdsBySource
            .computeIfAbsent(member.source(), _ -> new ArrayList<>())
            .add(member.streamId());
      }
    }
    streamIdsBySource.forEach(
        (source, streamIds) -> sinks.add(new Sink(services, source, streamIds, tick)));
  }

  boolean isComplete() {
    return completedCount == sinks.size() && !hasFailed;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Returns the complete states by stream. The caller then owns them. */
  Map<Integer, State> takeStates() {
    Map<Integer, State> states = new HashMap<>();
    for (Sink sink : sinks) {
      Iterator<State> finished = sink.finishStates().iterator();
      sink.streamIds.forEach(streamId -> states.put(streamId, finished.next()));
    }
    sinks.clear();
    return states;
  }

  void close() {
    sinks.forEach(Sink::close);
    sinks.clear();
  }

  private final class Sink extends StateSink {
    final List<Integer> streamIds;

    Sink(
        ReplicaServices services,
        ShadowPlan.StateSource source,
        List<Integer> streamIds,
        long tick) {
      super(services.environment().scheduler());
      this.streamIds = streamIds;
      SnapshotClient client = services.snapshotClient();
      startDownload(
          sink ->
              source.savedState() != null
                  ? client.downloadStored(source.worker(), List.of(source.savedState()), sink)
                  : client.downloadUnconfirmed(
                      source.worker(), streamIds, source.generation(), tick, sink));
    }

    @Override
    public void handleCompletion() {
      completedCount++;
      hasFailed |= getSnapshotCount() != streamIds.size() || findError() != null;
    }

    @Override
    public void handleFailure() {
      hasFailed = true;
    }
  }
}
