package io.bumpless.manager.artifact;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.Artifacts;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The leader's view of which managers have which JARs. The log lists a JAR only once a majority has
 * fsynced its file, so the JAR is as durable as an entry.
 */
public final class ArtifactCoordinator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(1);

  /** An offer ends once no manager has received any part of a JAR for this time. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final class Offer {
    final Set<String> holders = new HashSet<>();
    final CompletableFuture<Void> majority = new CompletableFuture<>();
    long lastProgressNs;
  }

  private record Report(ArtifactMessage.Holdings holdings, long receivedNs) {}

  private final Environment environment;
  private final List<String> managers;
  private final Supplier<Artifacts> catalog;
  private final ArtifactServer server;
  private final Map<String, Offer> offersBySha256 = new TreeMap<>();
  private final Map<String, Report> reportsByManager = new HashMap<>();
  private long nextPollNs;

  public ArtifactCoordinator(
      Environment environment,
      List<String> managers,
      Supplier<Artifacts> catalog,
      ArtifactServer server) {
    this.environment = environment;
    this.managers = managers;
    this.catalog = catalog;
    this.server = server;
  }

  public ArtifactServer getServer() {
    return server;
  }

  /** Has the followers copy a file of this manager, and completes once a majority has it. */
  public CompletableFuture<Void> replicateFile(String sha256) {
    Offer offer = offersBySha256.computeIfAbsent(sha256, _ -> new Offer());
    offer.lastProgressNs = getNowNs();
    sendPolls();
    return offer.majority.copy();
  }

  /**
   * Polls the managers if that is due, and lists the files of inline JARs through {@code proposer}.
   */
  public void advance(Consumer<LogEntry> proposer) {
    if (getNowNs() < nextPollNs) {
      return;
    }
    expireOffers();
    sendPolls();
    for (String sha256 : catalog.get().listSha256s()) {
      if (!catalog.get().isFile(sha256) && !offersBySha256.containsKey(sha256)) {
        server
            .findSizeBytes(sha256)
            .ifPresent(
                sizeBytes -> {
                  var _ =
                      replicateFile(sha256)
                          .thenRun(
                              () -> proposer.accept(new LogEntry.AddArtifact(sha256, sizeBytes)));
                });
      }
    }
  }

  public void handleHoldings(String manager, ArtifactMessage.Holdings holdings) {
    Report previous = reportsByManager.put(manager, new Report(holdings, getNowNs()));
    boolean hasProgress =
        previous != null && previous.holdings().receivedBytes() != holdings.receivedBytes();
    for (String sha256 : List.copyOf(offersBySha256.keySet())) {
      Offer offer = requireNonNull(offersBySha256.get(sha256));
      if (holdings.storedOffers().contains(sha256)) {
        offer.holders.add(manager);
      } else {
        offer.holders.remove(manager);
      }
      if (offer.holders.size() > managers.size() / 2) {
        offer.majority.complete(null);
      } else if (hasProgress) {
        offer.lastProgressNs = getNowNs();
      }
    }
  }

  /** Returns the managers that are known to have every listed JAR. */
  public List<String> listCompleteManagers() {
    Artifacts listed = catalog.get();
    return listed.listSha256s().isEmpty()
        ? managers
        : listManagers(
            holdings ->
                holdings.missingCount() == 0 && holdings.logIndex() >= listed.getLastLogIndex());
  }

  /** Returns the managers that are known to lack a listed JAR. */
  public List<String> listCopyingManagers() {
    return listManagers(holdings -> holdings.missingCount() > 0);
  }

  private List<String> listManagers(Predicate<ArtifactMessage.Holdings> condition) {
    return managers.stream()
        .filter(
            manager -> {
              Report report = reportsByManager.get(manager);
              return report != null
                  && getNowNs() - report.receivedNs() < REPORT_LIFETIME.toNanos()
                  && condition.test(report.holdings());
            })
        .toList();
  }

  private void expireOffers() {
    for (String sha256 : List.copyOf(offersBySha256.keySet())) {
      Offer offer = requireNonNull(offersBySha256.get(sha256));
      if (getNowNs() - offer.lastProgressNs > STALL_TIMEOUT.toNanos()) {
        offersBySha256.remove(sha256);
        offer.majority.completeExceptionally(
            new ApiException(
                ApiException.Code.UNAVAILABLE,
                "no majority of managers has the JAR %s, and none has received a part of it for %d s"
                    .formatted(sha256, STALL_TIMEOUT.toSeconds())));
      }
    }
  }

  private void sendPolls() {
    nextPollNs = getNowNs() + POLL_INTERVAL.toNanos();
    var poll =
        new ArtifactMessage.Poll(
            catalog.get().getLastLogIndex(), List.copyOf(offersBySha256.keySet()));
    managers.forEach(manager -> environment.transport().send(manager, poll));
  }

  private long getNowNs() {
    return environment.clock().getMonotonicNs();
  }
}
