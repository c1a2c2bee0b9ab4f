package io.bumpless.protocol.api;

/** The snapshot of a component's state after {@code tick}, on the disk of {@code worker}. */
public record StoredSnapshot(String worker, int streamId, long tick, long sizeBytes) {}
