package io.bumpless.protocol.api;

/**
 * The snapshot of a component's state after {@code tick}, on the disk of {@code worker}.
 *
 * @param isReady true once the snapshot is written and can be read
 * @param crc32c the unsigned CRC-32C of the snapshot; 0 until it is ready
 */
public record StateExport(
    long id, String worker, long tick, long sizeBytes, boolean isReady, long crc32c) {}
