package io.bumpless.protocol.api;

import io.bumpless.model.Network;
import io.bumpless.model.plan.FieldEdit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What operators can ask of a manager. Any thread may call it, and no method blocks. A future fails
 * with an {@link ApiException}, which a malformed request can also throw at once. Every operation
 * is idempotent, so a client may repeat it.
 */
public interface OperatorService {

  CompletableFuture<ArtifactUpload> startUpload(String sha256);

  /** Uploads a JAR that is in memory. */
  default CompletableFuture<?> storeArtifact(String sha256, byte[] jar) {
    return startUpload(sha256)
        .thenCompose(upload -> upload.appendBytes(jar).thenCompose(_ -> upload.finishUpload()));
  }

  /**
   * Has the effect of uploading a JAR again, and fails with {@code NOT_FOUND} if the leader lacks
   * it. It completes once a majority of managers has fsynced the JAR, and the log lists it.
   */
  CompletableFuture<?> retainArtifact(String sha256);

  CompletableFuture<ArtifactContent> openArtifact(String sha256);

  /** Completes if this manager leads. */
  CompletableFuture<?> checkLeadership();

  /**
   * Returns, by component, the SHA-256 of each JAR that a revertible change replaced, newest first.
   */
  CompletableFuture<Map<String, List<String>>> listReplacedArtifacts();

  /** Returns the versions that ran at some tick from {@code fromTick} to {@code toTick}. */
  CompletableFuture<NetworkHistory> getNetworkHistory(long fromTick, long toTick);

  CompletableFuture<PlanReport> planChange(Network network);

  CompletableFuture<Network> getNetwork();

  /**
   * Reports what {@code request} would do if {@code user} submitted it now, and changes nothing.
   */
  CompletableFuture<ChangePreview> previewChange(String user, ChangeRequest request);

  /** Returns the edits of an unfinished change or a revertible one, and otherwise an empty list. */
  CompletableFuture<List<FieldEdit>> listEdits(String id);

  CompletableFuture<RolloutStatus> startRollout(String user, RolloutRequest request);

  /** Pauses, resumes or cancels a rollout. */
  CompletableFuture<RolloutStatus> setRolloutState(String user, String id, RolloutState state);

  CompletableFuture<RolloutStatus> getRollout(String id);

  CompletableFuture<List<RolloutStatus>> listRollouts();

  CompletableFuture<ChangeStatus> submitChange(String user, ChangeRequest request);

  CompletableFuture<ChangeStatus> revertChange(String user, RevertRequest request);

  CompletableFuture<ChangeStatus> commitChange(String user, String id);

  CompletableFuture<ChangeStatus> cancelChange(String user, String id);

  /** Completes once the change is not in {@code knownState}, or after {@code timeoutMs}. */
  CompletableFuture<ChangeStatus> awaitChange(
      String id, @Nullable ChangeState knownState, long timeoutMs);

  /** Returns the first {@code limit} changes after {@code afterSequence}. */
  CompletableFuture<List<ChangeStatus>> listChanges(long afterSequence, int limit);

  CompletableFuture<ClusterStatus> getStatus();

  /** Returns the critical path of a cycle that the nodes' traces still have. */
  CompletableFuture<CycleTiming> getCycleTiming(String substation, long tick);

  CompletableFuture<List<ComponentStatus>> listComponents(String region);

  /** Returns a bounded selection of components with step statistics, for the metrics. */
  CompletableFuture<List<ComponentStatus>> listMonitoredComponents();

  CompletableFuture<List<SubstationStatus>> listSubstations(String region);

  /** Returns the first nodes, regions, substations and components that match {@code query}. */
  CompletableFuture<List<SearchResult>> searchNames(String query);

  /** Moves all replicas or groups off {@code node}, or lets it take them again. */
  CompletableFuture<?> setDrained(String user, String node, boolean isDrained);

  /**
   * Lets a restarted gateway or manager vote without the answer of a peer that is down. A manager
   * takes the request for itself, also without a leader.
   */
  CompletableFuture<?> trustDisk(String user, String node);

  CompletableFuture<StopVerdict> checkSafeToStop(String node);

  CompletableFuture<Administration> setSafeguard(String user, SafeguardRequest request);

  CompletableFuture<Administration> getAdministration();

  StateService getStateService();

  SignalService getSignalService();
}
