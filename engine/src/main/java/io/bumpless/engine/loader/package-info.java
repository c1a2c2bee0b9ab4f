/**
 * Turns a JAR into component types. {@code ComponentCode} has one {@code TypeCatalog} for each
 * semantics version. The catalog finds the code that a type can reach ({@code bytecode}), decides
 * which of its classes threads may share ({@code sharing}), and defines them after they have been
 * rewritten ({@code instrument}) to call the execution budget and the JDK's replacements ({@code
 * support}). Classes that cannot be shared are copied, and a {@code ClassPool} lends out the
 * copies.
 */
package io.bumpless.engine.loader;
