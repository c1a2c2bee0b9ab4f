package io.bumpless.runtime.trace;

/** Takes events in the order in which they were recorded, with the cluster's Unix time. */
@FunctionalInterface
public interface EventVisitor {
  void visitEvent(EventKind kind, int id, long tick, String peer, long unixUs);
}
