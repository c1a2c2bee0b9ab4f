package io.bumpless.manager.assignment;

/**
 * How one node's assignment differs between two successive layouts.
 *
 * @param digest the sum of the hashes of its entries, so every leader computes the same one
 * @param changesPlans false if only cuts and checkpoint schedules differ
 */
public record AssignmentDelta(long baseDigest, long digest, byte[] edits, boolean changesPlans) {}
