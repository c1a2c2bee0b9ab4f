package io.bumpless.engine.loader;

/** Which objects of a type may use one copy of its classes, if those have static scratch space. */
public enum ClassScope {
  /** Only the new object, which any thread may use. */
  PRIVATE,

  /** The objects of live replicas. Each step acquires its {@link PooledClasses}. */
  LIVE,

  /** The objects that rehearsals step. Each step acquires its {@link PooledClasses}. */
  REHEARSAL,

  /** The objects that convert a live state. Each batch acquires its {@link PooledClasses}. */
  MIGRATION,

  /** The objects of shadow runs and offline replays. Each call waits for their one copy. */
  BACKGROUND,

  /** The objects that the calling thread creates. No other thread may use them. */
  THREAD;

  /**
   * The event loop needs a second copy while an overrunning step or an executor holds the first.
   */
  int getPreparedCopyCount() {
    return this == LIVE || this == MIGRATION ? 2 : 1;
  }
}
