package io.bumpless.worker.transfer;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.Environment;
import io.bumpless.worker.snapshot.CheckpointStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Copies the snapshots that this worker must hold, and lacks, from the other holders to its disk.
 * Everything that loads a stored state then reads only the local disk.
 */
public final class SnapshotRepair {

  private final Environment environment;
  private final CheckpointStore store;
  private final SnapshotClient client;
  private final Runnable onFileCopied;
  private final Set<TransferMessage.Selector> runningCopies = new HashSet<>();
  private Map<TransferMessage.Selector, Integer> attemptCounts = new HashMap<>();

  public SnapshotRepair(
      Environment environment,
      CheckpointStore store,
      SnapshotClient client,
      Runnable onFileCopied) {
    this.environment = environment;
    this.store = store;
    this.client = client;
    this.onFileCopied = onFileCopied;
  }

  /**
   * Starts the copies that are not running yet. Each attempt asks the next holder.
   *
   * @param groups the missing snapshots; those of one group may share a file
   */
  public void copySnapshots(List<List<WorkerAssignment.SavedStatePlan>> groups) {
    Map<TransferMessage.Selector, Integer> previousCounts = attemptCounts;
    attemptCounts = new HashMap<>();
    // Cuts can follow each other faster than a large state is copied.
    Set<Integer> busyStreamIds =
        runningCopies.stream()
            .map(TransferMessage.Selector::streamId)
            .filter(streamId -> !SavedStateId.isReserved(streamId))
            .collect(Collectors.toSet());
    for (List<WorkerAssignment.SavedStatePlan> group : groups) {
      Map<String, List<TransferMessage.Selector>> selectorsByHolder = new TreeMap<>();
      for (WorkerAssignment.SavedStatePlan snapshot : group) {
        TransferMessage.Selector selector = snapshot.selector();
        List<String> peers =
            snapshot.holders().stream()
                .filter(holder -> !holder.equals(environment.nodeName()))
                .toList();
        int attemptCount = previousCounts.getOrDefault(selector, 0);
        if (!peers.isEmpty()
            && !busyStreamIds.contains(selector.streamId())
            && runningCopies.add(selector)) {
          selectorsByHolder
              .computeIfAbsent(peers.get(attemptCount++ % peers.size()), _ -> new ArrayList<>())
              .add(selector);
        }
        attemptCounts.put(selector, attemptCount);
      }
      selectorsByHolder.forEach(
          (holder, selectors) -> client.downloadStored(holder, selectors, new FileSink(selectors)));
    }
  }

  private final class FileSink extends CheckpointSink {
    private final List<TransferMessage.Selector> selectors;

    FileSink(List<TransferMessage.Selector> selectors) {
      super(environment);
      this.selectors = selectors;
    }

    @Override
    public void handleCompletion() {
      environment
          .scheduler()
          .submit(
              getExecutor(),
              file::finish,
              index -> {
                onFileCopied.run();
                store.addFile(index);
                finishCopy();
              });
    }

    @Override
    public void handleFailure() {
      environment.scheduler().execute(getExecutor(), file::discard, this::finishCopy);
    }

    private void finishCopy() {
      selectors.forEach(runningCopies::remove);
    }
  }
}
