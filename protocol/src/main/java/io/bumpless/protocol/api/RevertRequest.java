package io.bumpless.protocol.api;

/**
 * Asks for a new change, ahead of any uncommitted one, that undoes the edits of an applied change.
 *
 * @param id the id of the new change
 * @param resetState restarts the components whose definition is reverted from their initial state
 * @param restoreState restarts them from their state just before the reverted change
 */
public record RevertRequest(
    String id, String revertedId, boolean resetState, boolean restoreState, String comment) {
  public RevertRequest {
    if (resetState && restoreState) {
      throw new IllegalArgumentException("reset_state and restore_state are mutually exclusive");
    }
  }

  /** Creates a request that keeps or resets the state. */
  public RevertRequest(String id, String revertedId, boolean resetState, String comment) {
    this(id, revertedId, resetState, false, comment);
  }
}
