/**
 * Reads class files without loading them: what they call, what that can run, and what is allowed.
 */
package io.bumpless.engine.loader.bytecode;
