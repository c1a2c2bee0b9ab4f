package io.bumpless.manager.operator;

import io.bumpless.manager.ReplicatedLog;
import io.bumpless.protocol.api.ApiException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets an operator vouch for the disk of a restarted manager. No leader exists when that is needed,
 * so that manager takes the request itself, and only its log file records it.
 */
public record ManagerDisks(String localName, List<String> managers, ReplicatedLog log) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManagerDisks.class);

  boolean isManager(String node) {
    return managers.contains(node);
  }

  /** Call it on the event loop. It has no effect on a manager that votes already. */
  CompletableFuture<String> trustDisk(String user, String manager) {
    if (!manager.equals(localName)) {
      throw new ApiException(
          ApiException.Code.UNAVAILABLE, "only " + manager + " itself takes this request", manager);
    }
    List<String> awaitedPeers = log.listAwaitedPeers();
    Optional<String> refusal = log.trustDisk();
    if (refusal.isPresent()) {
      throw new ApiException(
          ApiException.Code.CONFLICT, manager + " cannot trust its disk: " + refusal.get());
    }
    LOGGER.warn("{} has vouched for this manager's disk; it waited for {}", user, awaitedPeers);
    return CompletableFuture.completedFuture(manager);
  }
}
