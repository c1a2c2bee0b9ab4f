package io.bumpless.manager.operator;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.AuditRecord;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.protocol.MalformedDataException;
import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ApiException.Code;
import io.bumpless.protocol.api.ImportCopies;
import io.bumpless.protocol.api.NetworkCut;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.protocol.api.StateExportRequest;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.api.StateService;
import io.bumpless.protocol.api.StoredSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Exports and imports snapshots on the leader. Only their descriptions enter the log. */
final class ManagerStateService implements StateService {
  private static final long MAX_SNAPSHOT_BYTES = 1L << 40;

  /** The largest integer that every JSON parser represents exactly. */
  private static final long MAX_ID = (1L << 53) - 1;

  private final LeaderRequests requests;
  private final WorkerSnapshots snapshots;

  ManagerStateService(LeaderRequests requests, StateRelay relay) {
    this.requests = requests;
    this.snapshots = new WorkerSnapshots(relay);
  }

  @Override
  public CompletableFuture<StateExport> startExport(String user, StateExportRequest request) {
    return requests.runRequest(
        context -> {
          checkRange("id", request.id(), MAX_ID);
          DeployedComponent component = getComponent(context, request.component());
          if (component.trust().hasPlaceholderState(component.revisions().getLast().epoch())) {
            throw new ApiException(
                Code.CONFLICT,
                "cannot export "
                    + request.component()
                    + ": its state was lost, or it was already failed in the restored backup");
          }
          String worker = chooseSource(context, component);
          String description =
              "exported the state of %s as export %d".formatted(request.component(), request.id());
          return auditAction(context, user, description)
              .thenCompose(
                  _ ->
                      snapshots.requestDescription(
                          worker,
                          new StateOperation.OpenExport(request.id(), component.streamId())));
        });
  }

  @Override
  public CompletableFuture<StateExport> describeExport(String worker, long id) {
    return callWorker(
        worker, () -> snapshots.requestDescription(worker, new StateOperation.DescribeExport(id)));
  }

  @Override
  public CompletableFuture<byte[]> readExport(String worker, long id, long offset) {
    return callWorker(
        worker,
        () ->
            snapshots.readChunk(
                worker, offset, partOffset -> new StateOperation.ReadExport(id, partOffset)));
  }

  @Override
  public CompletableFuture<?> deleteExport(String worker, long id) {
    return callWorker(worker, () -> snapshots.closeExport(worker, id));
  }

  @Override
  public CompletableFuture<?> startImport(String user, StateImport request) {
    return requests.runRequest(
        context -> {
          checkRange("id", request.id(), MAX_ID);
          checkRange("size_bytes", request.sizeBytes(), MAX_SNAPSHOT_BYTES);
          Optional<SavedStates.Import> known = getSavedStates(context).findImport(request.id());
          if (known.isPresent() && !known.get().request().equals(request)) {
            throw new ApiException(
                Code.CONFLICT, "imported state " + request.id() + " has other content");
          }
          if (known.isEmpty()
              && getSavedStates(context).imports().size() >= SavedStates.MAX_IMPORT_COUNT) {
            throw new ApiException(
                Code.CONFLICT,
                SavedStates.MAX_IMPORT_COUNT
                    + " imported states are stored already; delete one first");
          }
          if (known.isEmpty()) {
            context.propose(
                new LogEntry.AddImport(
                    request, chooseHolders(context, request.id()), context.createOrigin(user)));
          }
          return requests.waitForProposal(
              () -> getSavedStates(context).findImport(request.id()).isPresent());
        });
  }

  @Override
  public CompletableFuture<?> writeImport(long id, long offset, byte[] chunk) {
    return requests.runRequest(
        context -> snapshots.writeChunk(getImport(context, id), offset, chunk));
  }

  @Override
  public CompletableFuture<ImportCopies> countImportCopies(long id) {
    return requests.runQuery(
        context -> {
          SavedStates.Import stored = getImport(context, id);
          Layout layout = context.monitor().getLayout();
          if (layout == null) {
            throw new ApiException(Code.UNAVAILABLE, "the leader has not polled the workers yet");
          }
          Observation observation = context.monitor().observe();
          int copyCount =
              stored.listSnapshots().stream()
                  .mapToInt(
                      snapshot ->
                          observation
                              .listDigests(
                                  snapshot.holders(),
                                  snapshot.id().createSelector(snapshot.digest()))
                              .size())
                  .min()
                  .orElseThrow();
          long holderCount =
              stored.listSnapshots().stream()
                  .mapToLong(
                      snapshot -> snapshot.holders().stream().filter(observation::isUp).count())
                  .min()
                  .orElseThrow();
          return new ImportCopies(copyCount, layout.getRequiredCopyCount(), (int) holderCount);
        });
  }

  @Override
  public CompletableFuture<List<StateImport>> listImports() {
    return requests.runQuery(context -> context.getState().listImports());
  }

  @Override
  public CompletableFuture<?> deleteImport(String user, long id) {
    return requests.runRequest(
        context ->
            requests.commitEntry(
                context, new LogEntry.DeleteImport(id, context.createOrigin(user))));
  }

  @Override
  public CompletableFuture<List<StoredSnapshot>> findSnapshots(String user, SnapshotQuery query) {
    String description =
        "requested snapshots of %d components up to tick %d"
            .formatted(query.streamIds().size(), query.maxTick());
    return requests.runRequest(
        context ->
            auditAction(context, user, description)
                .thenCompose(
                    _ ->
                        snapshots.querySnapshots(
                            context.monitor().observe().workers().keySet(), query)));
  }

  @Override
  public CompletableFuture<byte[]> readSnapshot(
      String worker, int streamId, long tick, long offset) {
    return callWorker(
        worker,
        () ->
            snapshots.readChunk(
                worker,
                offset,
                partOffset -> new StateOperation.ReadSnapshot(streamId, tick, partOffset)));
  }

  @Override
  public CompletableFuture<NetworkCut> describeCut() {
    return requests.runQuery(
        context -> CutViews.describeCut(context.getState().getDesired().deployment()));
  }

  @Override
  public CompletableFuture<Supplier<byte[]>> readAuditRecord() {
    return requests.runQuery(
        context -> {
          ClusterState.Snapshot snapshot = context.getState().createSnapshot();
          return () -> VersionedCodec.AUDIT_RECORD.encode(AuditRecord.fromSnapshot(snapshot));
        });
  }

  @Override
  public CompletableFuture<?> restoreAuditRecord(String user, byte[] encoded) {
    AuditRecord restored;
    try {
      restored = VersionedCodec.AUDIT_RECORD.decode(encoded);
    } catch (MalformedDataException e) {
      return CompletableFuture.failedFuture(
          new ApiException(Code.INVALID, "cannot read the audit record: " + e.getMessage()));
    }
    return requests.runRequest(
        context -> {
          ChangeQueue changes = context.getState().getChanges();
          if (context.getState().canStartRestore() && restored.canExtend(changes)) {
            context.propose(new LogEntry.RestoreAudit(restored, context.createOrigin(user)));
          } else if (!restored.isRestoredIn(changes)) {
            throw new ApiException(
                Code.CONFLICT,
                "this cluster has changes of its own, or those of another backup; restore onto a new cluster");
          }
          return requests.waitForProposal(
              () -> restored.isRestoredIn(context.getState().getChanges()));
        });
  }

  @Override
  public CompletableFuture<?> startRestore(RestoreRequest request) {
    return requests.runRequest(
        context -> {
          if (!context.getState().canStartRestore()) {
            throw new ApiException(
                Code.CONFLICT,
                "this cluster has a network or an unfinished change; restore onto a new cluster");
          }
          context.propose(new LogEntry.StartRestore(request));
          return requests.waitForProposal(() -> request.equals(getSavedStates(context).restore()));
        });
  }

  private CompletableFuture<?> auditAction(LeaderContext context, String user, String description) {
    LogEntry.Origin origin = context.createOrigin(user);
    context.propose(new LogEntry.Audit(description, origin));
    return requests.waitForProposal(
        () -> context.getState().getAdministration().hasAction(origin, description));
  }

  private <T> CompletableFuture<T> callWorker(String worker, Supplier<CompletableFuture<T>> call) {
    return requests.runRequest(
        context -> {
          LeaderRequests.checkWorker(context, worker);
          return call.get();
        });
  }

  private static DeployedComponent getComponent(LeaderContext context, String name) {
    return context.getState().getDesired().deployment().listRunningComponents().stream()
        .filter(component -> component.spec().name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new ApiException(Code.NOT_FOUND, "the running network has no component " + name));
  }

  private static String chooseSource(LeaderContext context, DeployedComponent component) {
    Observation observation = context.monitor().observe();
    return component.hosting().hosts().stream()
        .filter(host -> observation.isCaughtUp(host, component.streamId()))
        .findFirst()
        .orElseThrow(
            () ->
                new ApiException(
                    Code.UNAVAILABLE,
                    "no replica of " + component.spec().name() + " is up and caught up"));
  }

  private static List<String> chooseHolders(LeaderContext context, long importId) {
    List<String> holders = context.createHolderSelector().addHolders(List.of(), importId);
    if (holders.isEmpty()) {
      throw new ApiException(Code.UNAVAILABLE, "every worker is down or drained");
    }
    return holders;
  }

  private static SavedStates.Import getImport(LeaderContext context, long id) {
    return getSavedStates(context)
        .findImport(id)
        .orElseThrow(() -> new ApiException(Code.NOT_FOUND, "there is no imported state " + id));
  }

  private static SavedStates getSavedStates(LeaderContext context) {
    return context.getState().getDesired().savedStates();
  }

  private static void checkRange(String name, long value, long maxValue) {
    if (value < 1 || value > maxValue) {
      throw new ApiException(
          Code.INVALID, "%s is %d; expected 1 to %d".formatted(name, value, maxValue));
    }
  }
}
