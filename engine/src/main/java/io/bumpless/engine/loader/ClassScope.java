package io.bumpless.engine.loader;

/** Which objects of a type may use one copy of its classes, if those have static scratch space. */
public enum ClassScope {
  /** Only the new object, which any thread may use. */
  PRIVATE,

  /** The objects of live replicas. Each step acquires its {@link PooledClasses}. */
  LIVE,

  /** The objects that rehearsals step. Each step acquires its {@link PooledClasses}. */
  REHEARSAL,

  /** The objects that the calling thread creates. No other thread may use them. */
  THREAD
}
