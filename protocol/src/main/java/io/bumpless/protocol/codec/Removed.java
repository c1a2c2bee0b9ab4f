package io.bumpless.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Older versions of a stored format have a boolean after the annotated component. It is skipped,
 * because nothing has read it, or because the version tells its value.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Removed {
  /** The first format version that has the boolean. */
  int firstVersion() default 1;

  /** The last format version that has it. */
  int lastVersion();
}
