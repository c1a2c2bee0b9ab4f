package io.bumpless.engine.loader.sharing;

/** How much mutable content of a static field a value may give access to, in ascending order. */
enum Taint {
  NONE,

  /** The object itself, whose elements are immutable. */
  SHALLOW,

  /** The object, and everything that it refers to. */
  DEEP;

  Taint merge(Taint other) {
    return compareTo(other) >= 0 ? this : other;
  }

  /** Returns the taint of an element, or of a copy that has the same elements. */
  Taint getElementTaint() {
    return this == DEEP ? DEEP : NONE;
  }
}
