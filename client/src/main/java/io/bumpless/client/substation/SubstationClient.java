package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationReply;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A substation client on a real cluster. Any thread may call it, and no call blocks but close. */
public final class SubstationClient implements AutoCloseable {
  private static final long LOCATION_POLL_INTERVAL_NS = 10_000_000;

  private final RoleHost host;
  private final SubstationRole role;
  private final SubstationOptions options;

  private SubstationClient(RoleHost host, SubstationRole role, SubstationOptions options) {
    this.host = host;
    this.role = role;
    this.options = options;
  }

  /** Starts a client. It connects in the background, and reconnects for as long as it is open. */
  public static SubstationClient connect(
      Cluster cluster,
      Credential credential,
      SubstationOptions options,
      SubstationListener listener)
      throws IOException {
    options.gateways().forEach(cluster::getMember);
    return startClient(RoleHost.createClient(cluster, credential), options, listener);
  }

  /**
   * Starts another client with this one's options, credential and threads, but its own connections.
   * A load generator can so play hundreds of devices. When one of them stops, all do.
   */
  public SubstationClient connectSibling(SubstationListener listener) throws IOException {
    return startClient(host.createSibling(), options, listener);
  }

  private static SubstationClient startClient(
      RoleHost host, SubstationOptions options, SubstationListener listener) throws IOException {
    SubstationRole role = new SubstationRole(host.getEnvironment(), options, listener);
    host.start(role);
    return new SubstationClient(host, role, options);
  }

  /** Follows this file and the gateways' copies of it, to reach added and replaced gateways. */
  public void followClusterFile(Path file) {
    host.followClusterFile(file);
  }

  /** See {@link SubstationRole#addSubstation}. */
  public void addSubstations(Collection<String> substations) {
    List<String> names = List.copyOf(substations);
    executeOnLoop(() -> names.forEach(role::addSubstation));
  }

  /** Adds {@code substations}, and completes when the client knows the gateways of each. */
  public CompletableFuture<Void> waitUntilLocated(Collection<String> substations) {
    List<String> names = List.copyOf(substations);
    addSubstations(names);
    return startRequest(located -> pollLocations(names, located));
  }

  /**
   * Sends {@code inputs} as one batch per gateway. See {@link SubstationRole#sendInput}.
   *
   * @throws IllegalStateException if too many inputs wait for the event loop. None of {@code
   *     inputs} is then sent or reported.
   */
  public void sendInputs(List<SensorInput> inputs) {
    List<SensorInput> batch = List.copyOf(inputs);
    role.inputQueue.reserveRoom(batch.size());
    long enqueuedNs = host.getEnvironment().clock().getMonotonicNs();
    executeOnLoop(() -> role.inputQueue.addInputs(batch, enqueuedNs));
  }

  /** See {@link SubstationRole#setAlarm}. */
  public void setAlarm(String substation, String description) {
    executeOnLoop(() -> role.setAlarm(substation, description));
  }

  /** See {@link SubstationRole#getOutstandingCount}. */
  public CompletableFuture<Integer> getOutstandingCount() {
    return startRequest(count -> count.complete(role.getOutstandingCount()));
  }

  /** See {@link SubstationRole#readAbsentLinks}. */
  public CompletableFuture<List<SubstationReply.AbsentLink>> readAbsentLinks(
      long firstTick, long endTick) {
    return startRequest(links -> role.readAbsentLinks(firstTick, endTick, links::complete));
  }

  /** Completes on {@link #close}, or with the exception of a listener, which stops the client. */
  public CompletableFuture<Void> getTermination() {
    return host.getTermination().copy();
  }

  /** Stops the client. Outstanding cycles are not reported. Do not call it from a listener. */
  @Override
  public void close() {
    host.close();
  }

  private void pollLocations(List<String> names, CompletableFuture<Void> located) {
    if (names.stream().allMatch(role::isLocated)) {
      located.complete(null);
    } else if (!located.isDone()) {
      host.getEnvironment()
          .scheduler()
          .schedule(LOCATION_POLL_INTERVAL_NS, () -> pollLocations(names, located));
    }
  }

  /** Returns a future that {@code request} completes, or that fails when the client stops. */
  private <T> CompletableFuture<T> startRequest(Consumer<CompletableFuture<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executeOnLoop(() -> request.accept(result));
    var _ =
        CompletableFuture.anyOf(result, host.getTermination())
            .whenComplete(
                (_, cause) -> result.completeExceptionally(createStoppedException(cause)));
    return result;
  }

  private void executeOnLoop(Runnable action) {
    CompletableFuture<Void> termination = host.getTermination();
    if (termination.isDone()) {
      throw createStoppedException(
          termination.isCompletedExceptionally() ? termination.exceptionNow() : null);
    }
    host.execute(action);
  }

  private static IllegalStateException createStoppedException(@Nullable Throwable cause) {
    return new IllegalStateException("the substation client has stopped", cause);
  }
}
