package io.bumpless.runtime;

import io.bumpless.runtime.trace.Tracer;
import java.util.random.RandomGenerator;

/**
 * Everything that a {@link Role} may use of its machine.
 *
 * @param nodeName the name by which peers address this node
 */
public record Environment(
    String nodeName,
    Clock clock,
    Scheduler scheduler,
    Transport transport,
    Storage storage,
    RandomGenerator random,
    PathCounter pathCounter,
    Tracer tracer) {
  private static final int DEFAULT_TRACE_CAPACITY = 1 << 10;

  /** Creates an environment that counts no paths, and retains few trace events. */
  public Environment(
      String nodeName,
      Clock clock,
      Scheduler scheduler,
      Transport transport,
      Storage storage,
      RandomGenerator random) {
    this(
        nodeName,
        clock,
        scheduler,
        transport,
        storage,
        random,
        PathCounter.NONE,
        new Tracer(clock, DEFAULT_TRACE_CAPACITY));
  }
}
