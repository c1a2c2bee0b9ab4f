package io.bumpless.engine.state;

/**
 * An output of a slow component that is not due yet, with the fields of the frame that carried it.
 *
 * @param previousHash the low 32 bits of the history hash before {@code releaseTick}
 * @param payload nothing may modify it
 */
@SuppressWarnings("ArrayRecordComponent") // Snapshots and migrations share the payload.
public record PendingOutput(
    long releaseTick,
    long dueTick,
    long epoch,
    int previousHash,
    long historyHash,
    long provenance,
    byte[] payload) {}
