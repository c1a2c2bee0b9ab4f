package io.bumpless.protocol.api;

import java.util.List;

/** Asks for the newest stored snapshots of components up to {@code maxTick}. */
public record SnapshotQuery(List<Integer> streamIds, long maxTick) {}
