package io.bumpless.worker.replica;

import io.bumpless.runtime.Environment;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.StreamListener;
import io.bumpless.worker.code.CodeCache;
import io.bumpless.worker.scheduling.JobScheduler;
import io.bumpless.worker.scheduling.Pacer;
import io.bumpless.worker.snapshot.CheckpointStore;
import io.bumpless.worker.snapshot.CheckpointWriter;
import io.bumpless.worker.snapshot.IncrementalPolicy;
import io.bumpless.worker.snapshot.SavedStateStore;
import io.bumpless.worker.statistics.WorkerStatistics;
import io.bumpless.worker.transfer.SnapshotClient;

/** The parts of a worker that all its replicas share. */
public record ReplicaServices(
    Environment environment,
    StreamHub hub,
    EpochTable epochs,
    JobScheduler jobs,
    Pacer pacer,
    OutputLogs outputLogs,
    WatchList watchList,
    CodeCache codeCache,
    CheckpointStore store,
    CheckpointWriter writer,
    SavedStateStore savedStates,
    SnapshotClient snapshotClient,
    WorkerStatistics statistics) {

  /** {@code onActivation} runs when a gateway has told the activation tick of an epoch. */
  public static ReplicaServices create(
      Environment environment,
      CodeCache codeCache,
      IncrementalPolicy incrementalPolicy,
      StreamListener listener,
      Runnable onActivation) {
    StreamHub hub = new StreamHub(environment, listener);
    Pacer pacer = new Pacer(environment.clock(), environment.scheduler());
    EpochTable epochs = new EpochTable(hub, onActivation);
    CheckpointStore store = new CheckpointStore(environment);
    CheckpointWriter writer = new CheckpointWriter(environment, store, pacer, incrementalPolicy);
    return new ReplicaServices(
        environment,
        hub,
        epochs,
        new JobScheduler(environment.clock(), environment.scheduler(), pacer),
        pacer,
        new OutputLogs(hub, epochs),
        new WatchList(),
        codeCache,
        store,
        writer,
        new SavedStateStore(store, writer),
        new SnapshotClient(environment, pacer),
        new WorkerStatistics(environment.clock()::getMonotonicNs));
  }

  public void countPath(RecoveryPath path) {
    environment.pathCounter().countPath(path);
  }
}
