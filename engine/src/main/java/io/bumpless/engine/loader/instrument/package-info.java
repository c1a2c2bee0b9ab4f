/**
 * Rewrites class files. {@code MeteringTransform} counts loops and calls, and {@code CallTransform}
 * charges, replaces or aborts calls into the JDK. What they emit decides outputs, so each change
 * needs a {@code SemanticsChange}.
 */
package io.bumpless.engine.loader.instrument;
