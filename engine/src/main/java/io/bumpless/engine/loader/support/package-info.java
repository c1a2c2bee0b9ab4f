/**
 * What instrumented code calls at run time: the execution budget, and deterministic replacements of
 * JDK methods. Components share these classes with the runtime, and must not call them directly.
 */
package io.bumpless.engine.loader.support;
