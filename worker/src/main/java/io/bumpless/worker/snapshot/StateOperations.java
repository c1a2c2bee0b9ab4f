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
import java.util.function.Consumer;

/** Runs the steps of operators' state exports and imports. */
public final class StateOperations {
  private final Environment environment;
  private final CheckpointStore store;
  private final SavedStateStore savedStates;
  private final StateExporter exporter;
  private final StateImporter importer;

  public StateOperations(
      Environment environment,
      ExportSource exportSource,
      CheckpointStore store,
      SavedStateStore savedStates,
      Pacer pacer) {
    this.environment = environment;
    this.store = store;
    this.savedStates = savedStates;
    exporter = new StateExporter(environment, exportSource, store, pacer);
    importer = new StateImporter(environment, store, savedStates, pacer);
  }

  /** Runs {@code request}, and answers {@code manager}. */
  public void handleRequest(String manager, WorkerCommand.StateRequest request) {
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
          exporter.openExport(exportId, streamId, onResult);
      case StateOperation.DescribeExport(long exportId) ->
          exporter.describeExport(exportId, onResult);
      case StateOperation.ReadExport(long exportId, long offset) ->
          exporter.readExport(exportId, offset, onResult);
      case StateOperation.CloseExport(long exportId) ->
          onResult.accept(exporter.closeExport(exportId));
      case StateOperation.FindSnapshots(SnapshotQuery query) ->
          environment
              .scheduler()
              .submit(
                  Scheduler.Executor.DISK,
                  () -> new StateResult.Found(store.getArchive().findSnapshots(query)),
                  onResult);
      case StateOperation.ReadSnapshot read ->
          environment
              .scheduler()
              .submit(Scheduler.Executor.DISK, () -> store.getArchive().readPart(read), onResult);
      case StateOperation.WriteImport part -> importer.writeImport(part, onResult);
    }
  }

  /** Deletes the saved states that neither the assignment nor an open export needs. */
  public void deleteObsoleteStates() {
    exporter.closeIdleExports(environment.clock().getMonotonicNs());
    importer.discardUnassignedUploads();
    for (SavedStateId id : store.listSavedStates()) {
      if (savedStates.isObsolete(id) && !exporter.isOpen(id)) {
        store.deleteSavedState(id);
      }
    }
  }
}
