package io.bumpless.protocol.api;

/**
 * The managers' decision to move the replicas of a slow worker to a spare one.
 *
 * @param sequence counts the cluster's relocations, from 1
 * @param latenessUs the delay per tick that {@code worker} added beyond its peers
 * @param repeatCount how often in a row these replicas had been relocated shortly before
 */
public record Relocation(
    long sequence,
    long unixUs,
    String worker,
    String spare,
    Cause cause,
    long latenessUs,
    int replicaCount,
    int repeatCount) {

  /** Why the worker was slow. */
  public enum Cause {
    /** Its process stalled, or its link was slow. That can be measured on an idle worker too. */
    DELAYS,

    /** Its steps took longer than those of the other replicas. */
    SLOW_STEPS
  }
}
