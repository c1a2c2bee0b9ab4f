package io.bumpless.protocol.api;

import io.bumpless.model.Since;
import java.util.List;

/**
 * The enabled safeguards, and the audit record of what administrators did, oldest first.
 *
 * @param relocations the latest ones. They are kept apart, because they may be far more frequent
 */
public record Administration(
    List<Safeguard> safeguards, List<Action> actions, @Since(4) List<Relocation> relocations) {
  public static final Administration EMPTY = new Administration(List.of(), List.of(), List.of());

  /** One action outside a change, such as draining a worker or exporting a state. */
  public record Action(long unixUs, String user, String description, String comment) {}
}
