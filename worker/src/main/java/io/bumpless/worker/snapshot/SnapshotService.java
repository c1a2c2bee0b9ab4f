package io.bumpless.worker.snapshot;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.util.function.Consumer;

/** Everything that stores, finds and transfers snapshots on one worker. */
public final class SnapshotService {
  private static final long RETRY_INTERVAL_NS = 200_000_000;
  private static final long SAVED_STATE_INTERVAL_NS = 1_000_000_000;

  private final Environment environment;
  private final CheckpointStore store;
  private final CheckpointWriter writer;
  private final SnapshotFinder finder;
  private final SnapshotDownloader downloader;
  private final SnapshotServer server;
  private final SnapshotArchiver archiver;
  private final SavedStateStore savedStates;
  private final StateExporter exporter;
  private final StateImporter importer;

  public SnapshotService(Environment environment, LiveStates liveStates, Pacer pacer) {
    this.environment = environment;
    store = new CheckpointStore(environment);
    writer = new CheckpointWriter(environment, store, pacer);
    finder = new SnapshotFinder(environment);
    downloader = new SnapshotDownloader(environment, pacer);
    server = new SnapshotServer(environment, liveStates, store, pacer);
    archiver = new SnapshotArchiver(environment, store, finder, downloader);
    savedStates = new SavedStateStore(store, writer, finder, archiver);
    exporter = new StateExporter(environment, server, store, writer, pacer);
    importer = new StateImporter(environment, store, savedStates, pacer);
  }

  public void start() throws IOException {
    store.load();
    archiver.start();
    environment.scheduler().scheduleRepeating(RETRY_INTERVAL_NS, this::handleTimeouts);
    environment.scheduler().scheduleRepeating(SAVED_STATE_INTERVAL_NS, this::reconcileSavedStates);
  }

  /** Sends this turn's queries and requests. */
  public void flush() {
    finder.flush();
    downloader.flush();
  }

  public CheckpointStore getStore() {
    return store;
  }

  public CheckpointWriter getWriter() {
    return writer;
  }

  public SnapshotFinder getFinder() {
    return finder;
  }

  public SnapshotDownloader getDownloader() {
    return downloader;
  }

  public SnapshotServer getServer() {
    return server;
  }

  public SnapshotArchiver getArchiver() {
    return archiver;
  }

  public SavedStateStore getSavedStates() {
    return savedStates;
  }

  /** Runs one step of an operator's export or import, and answers {@code manager}. */
  public void handleStateRequest(String manager, WorkerCommand.StateRequest request) {
    Consumer<StateResult> onResult =
        result ->
            environment
                .transport()
                .send(
                    manager,
                    Transport.TrafficClass.BULK,
                    new WorkerReport.StateReply(request.requestId(), result));
    switch (request.operation()) {
      case StateOperation.OpenExport(long exportId, int streamId) ->
          onResult.accept(exporter.openExport(exportId, streamId));
      case StateOperation.DescribeExport(long exportId) ->
          onResult.accept(exporter.describeExport(exportId));
      case StateOperation.ReadExport(long exportId, long offset) ->
          exporter.readExport(exportId, offset, onResult);
      case StateOperation.CloseExport(long exportId) ->
          onResult.accept(exporter.closeExport(exportId));
      case StateOperation.FindSnapshots(SnapshotQuery query) ->
          environment
              .scheduler()
              .submit(
                  Scheduler.Lane.DISK,
                  () -> new StateResult.Found(store.getArchive().findSnapshots(query)),
                  onResult);
      case StateOperation.ReadSnapshot read ->
          environment
              .scheduler()
              .submit(Scheduler.Lane.DISK, () -> store.getArchive().readPart(read), onResult);
      case StateOperation.WriteImport part -> importer.writeImport(part, onResult);
    }
  }

  /** Makes the saved states on disk match the assignment and the open exports. */
  private void reconcileSavedStates() {
    exporter.closeIdleExports(environment.clock().getMonotonicNs());
    importer.discardUnassignedUploads();
    savedStates.copyMissingStates();
    for (SavedStateId id : store.listSavedStates()) {
      if (savedStates.isObsolete(id) && !exporter.isOpen(id)) {
        store.deleteSavedState(id);
      }
    }
  }

  private void handleTimeouts() {
    long nowNs = environment.clock().getMonotonicNs();
    finder.retry();
    downloader.retry(nowNs);
    server.closeIdleUploads(nowNs);
  }
}
