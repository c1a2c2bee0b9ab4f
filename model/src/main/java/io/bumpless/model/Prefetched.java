package io.bumpless.model;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a reference that each tick follows, so that a {@link WorkingSet} loads its object, or its
 * elements, in advance. The marked references must form no loop. Omitting one costs only time.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Prefetched {}
