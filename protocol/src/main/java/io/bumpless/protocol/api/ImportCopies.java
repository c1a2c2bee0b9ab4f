package io.bumpless.protocol.api;

/**
 * How many workers that are up have an import on their disks. It survives the loss of one disk, and
 * a change can use it, once {@code copyCount} has reached {@code requiredCopyCount}.
 *
 * @param holderCount the workers that are up, and have it or are copying it
 */
public record ImportCopies(int copyCount, int requiredCopyCount, int holderCount) {}
