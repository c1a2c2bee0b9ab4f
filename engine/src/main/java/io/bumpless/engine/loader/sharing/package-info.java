/**
 * Finds out whether component code modifies the content of static fields. {@code ClassSharing} asks
 * the questions, and {@code StaticMutationAnalysis} answers each by a taint analysis. A wrong yes
 * costs a copy of the classes; a wrong no lets a rehearsal race with a live step.
 */
package io.bumpless.engine.loader.sharing;
