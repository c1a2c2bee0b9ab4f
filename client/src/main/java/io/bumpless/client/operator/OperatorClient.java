package io.bumpless.client.operator;

import io.bumpless.client.operator.ManagerConnections.Call;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterFiles;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.ComponentStatus;
import io.bumpless.protocol.api.CycleTiming;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.PlanReport;
import io.bumpless.protocol.api.Renewals;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutStatus;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.StopVerdict;
import io.bumpless.protocol.http.ApiJson;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;

/**
 * The operator's side of the managers' HTTPS API. Thread-safe.
 *
 * <p>Each method blocks, finds the leader, and repeats its request through manager failures, which
 * is safe because every operation is idempotent. It throws {@link ApiException} if the leader
 * rejects the request, and {@link IOException} if no leader answers within the retry timeout; the
 * request may then have taken effect or not.
 */
public final class OperatorClient implements AutoCloseable {
  /** Short, because a silent leader is noticed only after this time. */
  private static final Duration LONG_POLL_TIME = Duration.ofMillis(500);

  private static final Duration STOP_CHECK_TIME = Duration.ofMillis(1500);
  private static final Duration PLANNING_TIME = Duration.ofSeconds(5);
  private static final Duration FILE_SYNC_TIME = Duration.ofSeconds(5);
  private static final Duration LARGE_RESPONSE_TIME = Duration.ofSeconds(10);

  private final ManagerConnections connections;
  private final SignalClient signals;

  /** Creates a client of the managers of {@code cluster}. It connects on first use. */
  public OperatorClient(Cluster cluster, Credential credential, Duration retryTimeout)
      throws IOException {
    Map<String, URI> managerUris = new LinkedHashMap<>();
    for (Member manager : cluster.getMembers(NodeRole.MANAGER)) {
      String host = manager.host().contains(":") ? "[" + manager.host() + "]" : manager.host();
      managerUris.put(manager.name(), URI.create("https://" + host + ":" + manager.httpPort()));
      credential.addRevocations(manager.revokedSerials());
    }
    SSLContext sslContext =
        credential.createSslContext(
            peer -> peer.kind() == Identity.Kind.MANAGER && managerUris.containsKey(peer.name()));
    connections = new ManagerConnections(managerUris, sslContext, retryTimeout);
    signals = new SignalClient(connections, retryTimeout);
  }

  /** Returns the leader that the latest response named, without sending a request. */
  public Optional<String> getKnownLeader() {
    return connections.getKnownLeader();
  }

  /**
   * Stores a JAR, which a network can then pin by {@code sha256}. One that the leader has is not
   * sent.
   */
  public void uploadArtifact(String sha256, byte[] jar) throws IOException {
    String path = "/artifacts/" + sha256;
    try {
      connections.sendCall(Call.createEmpty("POST", path + "/retain", Duration.ZERO));
    } catch (ApiException e) {
      if (e.getCode() != ApiException.Code.NOT_FOUND) {
        throw e;
      }
      connections.sendCall(new Call("PUT", path, "application/java-archive", jar, Duration.ZERO));
    }
  }

  public byte[] downloadArtifact(String sha256) throws IOException {
    byte[] jar =
        connections.sendCall(Call.createEmpty("GET", "/artifacts/" + sha256, LARGE_RESPONSE_TIME));
    if (!Sha256.computeHex(jar).equals(sha256)) {
      throw new IOException("the leader's copy of the JAR " + sha256 + " has another SHA-256");
    }
    return jar;
  }

  /** Returns the versions that ran at some tick from {@code fromTick} to {@code toTick}. */
  public NetworkHistory getNetworkHistory(long fromTick, long toTick) throws IOException {
    return connections.getJson(
        "/network-history?from_tick=" + fromTick + "&to_tick=" + toTick,
        LARGE_RESPONSE_TIME,
        NetworkHistory.class);
  }

  /** Reports what applying {@code network} would do, and changes nothing. */
  public PlanReport planChange(Network network) throws IOException {
    return connections.postJson("/plans", network, PLANNING_TIME, PlanReport.class);
  }

  /** Returns the critical path of a cycle that the nodes' traces still have. */
  public CycleTiming getCycleTiming(String substation, long tick) throws IOException {
    return connections.getJson(
        "/substations/" + encodeSegment(substation) + "/timing?tick=" + tick,
        LARGE_RESPONSE_TIME,
        CycleTiming.class);
  }

  public Network getNetwork() throws IOException {
    return connections.getJson("/network", LARGE_RESPONSE_TIME, Network.class);
  }

  /** Returns the running timing and {@code component}, without any other entry. */
  public Network getNetwork(String component) throws IOException {
    return connections.getJson(
        "/network?component=" + encodeSegment(component), Duration.ZERO, Network.class);
  }

  /** Reports what {@code request} would do now, and changes nothing. */
  public ChangePreview previewChange(ChangeRequest request) throws IOException {
    return connections.postJson("/previews", request, PLANNING_TIME, ChangePreview.class);
  }

  /** Returns the edits of an unfinished change or a revertible one, and otherwise an empty list. */
  public List<FieldEdit> listEdits(String id) throws IOException {
    return List.of(
        connections.getJson(getChangePath(id) + "/edits", LARGE_RESPONSE_TIME, FieldEdit[].class));
  }

  public RolloutStatus startRollout(RolloutRequest request) throws IOException {
    return connections.postJson("/rollouts", request, PLANNING_TIME, RolloutStatus.class);
  }

  public RolloutStatus getRollout(String id) throws IOException {
    return connections.getJson(
        "/rollouts/" + encodeSegment(id), Duration.ZERO, RolloutStatus.class);
  }

  public List<RolloutStatus> listRollouts() throws IOException {
    return List.of(connections.getJson("/rollouts", Duration.ZERO, RolloutStatus[].class));
  }

  public RolloutStatus pauseRollout(String id) throws IOException {
    return postRolloutAction(id, "pause");
  }

  public RolloutStatus resumeRollout(String id) throws IOException {
    return postRolloutAction(id, "resume");
  }

  public RolloutStatus cancelRollout(String id) throws IOException {
    return postRolloutAction(id, "cancel");
  }

  /** Queues a change, and returns its status at that time. With a base, it sends only the edits. */
  public ChangeStatus submitChange(ChangeRequest request) throws IOException {
    // The manager refuses a duplicate name, which the difference would hide.
    boolean isReducible =
        request.base() != null
            && request.base().findDuplicateName().isEmpty()
            && request.network().findDuplicateName().isEmpty();
    return connections.postJson(
        "/changes",
        isReducible ? request.withoutUneditedEntries() : request,
        Duration.ZERO,
        ChangeStatus.class);
  }

  public ChangeStatus revertChange(RevertRequest request) throws IOException {
    return connections.postJson("/reverts", request, Duration.ZERO, ChangeStatus.class);
  }

  public ChangeStatus commitChange(String id) throws IOException {
    return connections.postJson(
        getChangePath(id) + "/commit", Map.of(), Duration.ZERO, ChangeStatus.class);
  }

  public ChangeStatus cancelChange(String id) throws IOException {
    return connections.postJson(
        getChangePath(id) + "/cancel", Map.of(), Duration.ZERO, ChangeStatus.class);
  }

  public ChangeStatus getChange(String id) throws IOException {
    return connections.getJson(getChangePath(id), Duration.ZERO, ChangeStatus.class);
  }

  /**
   * Follows a change until it ends or is held, and returns that status. {@code listener} gets the
   * status at once after a transition, and twice a second between them. It may miss a short state.
   */
  public ChangeStatus watchChange(String id, Consumer<ChangeStatus> listener) throws IOException {
    ChangeStatus status = getChange(id);
    listener.accept(status);
    while (!status.state().isFinal() && status.state() != ChangeState.HELD) {
      String query = "?known_state=" + status.state() + "&wait_ms=" + LONG_POLL_TIME.toMillis();
      status = connections.getJson(getChangePath(id) + query, LONG_POLL_TIME, ChangeStatus.class);
      listener.accept(status);
    }
    return status;
  }

  /** Returns every change after {@code afterSequence}, in submission order. */
  public List<ChangeStatus> listChanges(long afterSequence) throws IOException {
    List<ChangeStatus> changes = new ArrayList<>();
    ChangeStatus[] page;
    do {
      long lastSequence = changes.isEmpty() ? afterSequence : changes.getLast().sequence();
      page =
          connections.getJson(
              "/changes?after=" + lastSequence, Duration.ZERO, ChangeStatus[].class);
      changes.addAll(List.of(page));
    } while (page.length == ApiLimits.MAX_PAGE_CHANGES);
    return changes;
  }

  public ClusterStatus getStatus() throws IOException {
    return connections.getJson("/status", Duration.ZERO, ClusterStatus.class);
  }

  public List<ComponentStatus> listComponents(String region) throws IOException {
    String path = "/regions/" + encodeSegment(region) + "/components";
    return List.of(connections.getJson(path, Duration.ZERO, ComponentStatus[].class));
  }

  /** Starts to move all replicas off a worker, or lets it take replicas again. */
  public void setDrained(String node, boolean isDrained) throws IOException {
    String path = "/nodes/" + encodeSegment(node) + "/drain";
    connections.sendCall(Call.createEmpty(isDrained ? "PUT" : "DELETE", path, Duration.ZERO));
  }

  /**
   * Vouches that a restarted gateway or manager has its current disk, so that it votes without a
   * dead peer.
   */
  public void trustDisk(String node) throws IOException {
    String path = "/nodes/" + encodeSegment(node) + "/trust-disk";
    connections.sendCall(Call.createEmpty("POST", path, Duration.ZERO));
  }

  /** Gives every manager those of {@code files} that are newer, and returns each one's files. */
  public Map<String, ClusterFiles> exchangeClusterFiles(ClusterFiles files) throws IOException {
    Map<String, ClusterFiles> filesByManager = new LinkedHashMap<>();
    Call call = Call.createPost("/cluster-files", files, FILE_SYNC_TIME);
    for (Map.Entry<String, byte[]> response : connections.sendToAll(call).entrySet()) {
      filesByManager.put(
          response.getKey(), ApiJson.readResponse(response.getValue(), ClusterFiles.class));
    }
    return filesByManager;
  }

  /** Has the managers pass {@code certificates} on, and returns the requests that any one holds. */
  public Renewals exchangeRenewals(Renewals certificates) throws IOException {
    SortedMap<String, String> requestsByNode = new TreeMap<>();
    Call call = Call.createPost("/renewals", certificates, FILE_SYNC_TIME);
    for (byte[] response : connections.sendToAll(call).values()) {
      requestsByNode.putAll(ApiJson.readResponse(response, Renewals.class).textsByNode());
    }
    return new Renewals(requestsByNode);
  }

  public Administration setSafeguard(SafeguardRequest request) throws IOException {
    return connections.postJson("/safeguards", request, Duration.ZERO, Administration.class);
  }

  public Administration getAdministration() throws IOException {
    return connections.getJson("/administration", Duration.ZERO, Administration.class);
  }

  public StopVerdict checkSafeToStop(String node) throws IOException {
    String path = "/nodes/" + encodeSegment(node) + "/safe-to-stop";
    return connections.getJson(path, STOP_CHECK_TIME, StopVerdict.class);
  }

  /** Returns the operations that export and import state, on this client's connections. */
  public StateClient getStateClient() {
    return new StateClient(connections);
  }

  /** Returns the operations on signals, on this client's connections. */
  public SignalClient getSignalClient() {
    return signals;
  }

  @Override
  public void close() {
    connections.close();
  }

  private RolloutStatus postRolloutAction(String id, String action) throws IOException {
    return connections.postJson(
        "/rollouts/" + encodeSegment(id) + "/" + action,
        Map.of(),
        Duration.ZERO,
        RolloutStatus.class);
  }

  private static String getChangePath(String id) {
    return "/changes/" + encodeSegment(id);
  }

  static String encodeSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
