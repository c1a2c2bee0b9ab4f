# Bug 157: a repeated id ignores its base epoch

**Found by** a model that reread the documents, by reading. Two requests with one id and different base epochs get the same answer.

**Cause.** It is deliberate: `apply` sends another base epoch when it is repeated after its change.

**Fix.** None in the product. The change is applied once, and both releases document this. One sentence in docs/changes.md now says so too.

**Test.** None, because nothing changed.
