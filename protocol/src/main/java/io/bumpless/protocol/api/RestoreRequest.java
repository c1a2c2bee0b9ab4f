package io.bumpless.protocol.api;

import java.util.List;
import java.util.Objects;

/**
 * Declares that the change {@code changeId} starts a new cluster from a backup. Its components have
 * run on their states before, so it is not rehearsed, and no failing one blocks the others.
 *
 * @param safeguards enabled by the log entry that applies the change
 * @param failedComponents those that a resolution had failed, which stay failed
 */
public record RestoreRequest(
    String changeId, List<Safeguard> safeguards, List<String> failedComponents) {
  public RestoreRequest {
    failedComponents = Objects.requireNonNullElse(failedComponents, List.of());
    if (failedComponents.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("failed_components has a null name");
    }
  }
}
