# Bug 236: a static map that a lambda wrote through its entries stayed shared

**Found by** a model that tested the clients. While changes were held, `entrySet().forEach(entry -> entry.setValue(gain))` made a live command 101638 instead of 100000.

**Cause.** The analysis of [static scratch space](bug-58-shared-scratch-fields.md) took the elements of a map of immutable values for immutable, but its entries are views. It made the same mistake for the elements of `List.of(REAL, IMAGINARY)`.

**Fix.** Code that takes the entries of a static map, and calls `setValue` on any entry, counts as a writer. The result of a JDK call counts as containing its generic arguments.

**Test.** In `StaticMutationAnalysisTest`, `WritesEntryInLambda`, `WritesEntryOfStream` and `WritesListedArrayInLambda`.
