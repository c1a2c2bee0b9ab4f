package io.bumpless.protocol.api;

import java.util.List;

/** The enabled safeguards, and the audit record of what administrators did, oldest first. */
public record Administration(List<Safeguard> safeguards, List<Action> actions) {
  public static final Administration EMPTY = new Administration(List.of(), List.of());

  /** One action outside a change, such as draining a worker or exporting a state. */
  public record Action(long unixUs, String user, String description, String comment) {}
}
