package io.bumpless.manager.operator;

import io.bumpless.manager.Leader;
import io.bumpless.manager.state.Artifacts;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.tracing.CycleTimings;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.protocol.api.ArtifactUpload;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.ComponentStatus;
import io.bumpless.protocol.api.CycleTiming;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.PlanReport;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.RolloutStatus;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.SearchResult;
import io.bumpless.protocol.api.SignalService;
import io.bumpless.protocol.api.StateService;
import io.bumpless.protocol.api.StopVerdict;
import io.bumpless.protocol.api.SubstationStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves operators on the leader. A request that changes anything is answered only after its entry
 * is applied.
 */
public final class ManagerOperatorService implements OperatorService {

  /** Longer than failure detection, so that a node that has just stopped does not count as up. */
  private static final long STOP_CONFIRMATION_MS = 1100;

  private final LeaderRequests requests;
  private final ChangeRequests changes;
  private final SignalService signals;
  private final StateWatchers watchers;
  private final StateRelay relay;
  private final ManagerDisks managerDisks;

  /** {@code leaders} throws an {@link ApiException} while this manager does not lead. */
  public ManagerOperatorService(
      Executor eventLoop,
      Supplier<Leader> leaders,
      ManagerDisks managerDisks,
      StateWatchers watchers,
      StateRelay relay) {
    this.relay = relay;
    this.managerDisks = managerDisks;
    this.requests = new LeaderRequests(eventLoop, leaders, watchers);
    this.changes = new ChangeRequests(requests, leaders, watchers);
    this.signals = new ManagerSignalService(requests, leaders, watchers);
    this.watchers = watchers;
  }

  @Override
  public CompletableFuture<ArtifactUpload> startUpload(String sha256) {
    return new ArtifactRequests(requests).startUpload(sha256);
  }

  @Override
  public CompletableFuture<?> retainArtifact(String sha256) {
    return new ArtifactRequests(requests).retainArtifact(sha256);
  }

  @Override
  public CompletableFuture<ArtifactContent> openArtifact(String sha256) {
    return new ArtifactRequests(requests).openArtifact(sha256);
  }

  @Override
  public CompletableFuture<?> checkLeadership() {
    return requests.runQuery(context -> context.environment().nodeName());
  }

  @Override
  public CompletableFuture<Map<String, List<String>>> listReplacedArtifacts() {
    return requests.runQuery(
        context -> Artifacts.collectReplacedSha256s(context.getState().getChanges()));
  }

  @Override
  public CompletableFuture<NetworkHistory> getNetworkHistory(long fromTick, long toTick) {
    return requests.runQuery(
        context ->
            context
                .getState()
                .getHistory()
                .selectTicks(fromTick, toTick)
                .withGateways(context.getState().getDesired()::findGroupHosts));
  }

  @Override
  public CompletableFuture<PlanReport> planChange(Network network) {
    return previewChange("", new ChangeRequest("", network, null, false, ""))
        .thenApply(ChangePreview::plan);
  }

  @Override
  public CompletableFuture<Network> getNetwork() {
    return requests.runQuery(
        context -> {
          Deployment deployment = context.getState().getDesired().deployment();
          if (deployment.getEpoch().number() == 0) {
            throw new ApiException(ApiException.Code.NOT_FOUND, "no network has been applied");
          }
          return deployment.network();
        });
  }

  @Override
  public CompletableFuture<ChangePreview> previewChange(String user, ChangeRequest request) {
    return changes.previewChange(user, request);
  }

  @Override
  public CompletableFuture<List<FieldEdit>> listEdits(String id) {
    return changes.listEdits(id);
  }

  @Override
  public CompletableFuture<RolloutStatus> startRollout(String user, RolloutRequest request) {
    return new RolloutRequests(requests).startRollout(user, request);
  }

  @Override
  public CompletableFuture<RolloutStatus> setRolloutState(
      String user, String id, RolloutState state) {
    return new RolloutRequests(requests).setState(user, id, state);
  }

  @Override
  public CompletableFuture<RolloutStatus> getRollout(String id) {
    return requests.runQuery(context -> RolloutRequests.describeRollout(context, id));
  }

  @Override
  public CompletableFuture<List<RolloutStatus>> listRollouts() {
    return requests.runQuery(RolloutRequests::listRollouts);
  }

  @Override
  public CompletableFuture<ChangeStatus> submitChange(String user, ChangeRequest request) {
    return changes.submitChange(user, request);
  }

  @Override
  public CompletableFuture<ChangeStatus> revertChange(String user, RevertRequest request) {
    return changes.revertChange(user, request);
  }

  @Override
  public CompletableFuture<ChangeStatus> commitChange(String user, String id) {
    return changes.commitChange(user, id);
  }

  @Override
  public CompletableFuture<ChangeStatus> cancelChange(String user, String id) {
    return changes.cancelChange(user, id);
  }

  @Override
  public CompletableFuture<ChangeStatus> awaitChange(
      String id, @Nullable ChangeState knownState, long timeoutMs) {
    return changes.awaitChange(id, knownState, timeoutMs);
  }

  @Override
  public CompletableFuture<List<ChangeStatus>> listChanges(long afterSequence, int limit) {
    return requests.runQuery(context -> new ChangeViews(context).listChanges(afterSequence, limit));
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    return requests.runQuery(context -> new StatusViews(context).describeCluster());
  }

  @Override
  public CompletableFuture<CycleTiming> getCycleTiming(String substation, long tick) {
    return requests.runRequest(context -> CycleTimings.explainCycle(context, substation, tick));
  }

  @Override
  public CompletableFuture<List<ComponentStatus>> listComponents(String region) {
    return requests.runQuery(context -> new NetworkViews(context).listComponents(region));
  }

  @Override
  public CompletableFuture<List<ComponentStatus>> listMonitoredComponents() {
    return requests.runQuery(context -> new NetworkViews(context).listMonitoredComponents());
  }

  @Override
  public CompletableFuture<List<SubstationStatus>> listSubstations(String region) {
    return requests.runQuery(context -> new NetworkViews(context).listSubstations(region));
  }

  @Override
  public CompletableFuture<List<SearchResult>> searchNames(String query) {
    return requests.runQuery(context -> new NetworkViews(context).searchNames(query));
  }

  @Override
  public CompletableFuture<?> setDrained(String user, String node, boolean isDrained) {
    return requests.runRequest(
        context -> {
          if (!context.topology().getNames(NodeRole.GATEWAY).contains(node)
              && !context.topology().getNames(NodeRole.WORKER).contains(node)) {
            throw new ApiException(
                ApiException.Code.NOT_FOUND, node + " is not a worker or gateway of this cluster");
          }
          return requests.commitEntry(
              context, new LogEntry.Drain(node, isDrained, context.createOrigin(user)));
        });
  }

  @Override
  public CompletableFuture<?> trustDisk(String user, String node) {
    return managerDisks.isManager(node)
        ? requests.runOnEventLoop(() -> managerDisks.trustDisk(user, node))
        : requests.runRequest(context -> GatewayRequests.trustDisk(requests, context, user, node));
  }

  @Override
  public CompletableFuture<StopVerdict> checkSafeToStop(String node) {
    return requests.runRequest(
        context -> {
          StopVerdict first = new StatusViews(context).checkSafeToStop(node);
          return watchers
              .waitUntil(() -> !first.isSafe(), STOP_CONFIRMATION_MS)
              .thenApply(
                  isUnsafe -> isUnsafe ? first : new StatusViews(context).checkSafeToStop(node));
        });
  }

  @Override
  public CompletableFuture<Administration> setSafeguard(String user, SafeguardRequest request) {
    return requests.runRequest(
        context ->
            requests
                .commitEntry(
                    context, new LogEntry.SetSafeguard(request, context.createOrigin(user)))
                .thenApply(_ -> context.getState().getAdministration().createSnapshot()));
  }

  @Override
  public CompletableFuture<Administration> getAdministration() {
    return requests.runQuery(context -> context.getState().getAdministration().createSnapshot());
  }

  @Override
  public StateService getStateService() {
    return new ManagerStateService(requests, relay);
  }

  @Override
  public SignalService getSignalService() {
    return signals;
  }
}
