package io.bumpless.protocol.api;

/**
 * Asks for a new change, ahead of any uncommitted one, that undoes the edits of an applied change.
 *
 * @param id the id of the new change
 * @param resetState restarts the components whose definition is reverted from their initial state
 */
public record RevertRequest(String id, String revertedId, boolean resetState, String comment) {}
