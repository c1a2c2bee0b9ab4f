# Bug 119: `set` applies a corrupted value

Found by a model that tested the operator's tools. Without a locale, `set relay breaker=Süd` exited 0 and set a value with two replacement
characters.

**Cause.** The JVM decodes arguments in the locale's encoding, which was ASCII.

**Fix.** The launcher selects `C.UTF-8` in place of the C locale. Every command exits 2 for an argument that could not be decoded.

**Cost.** U+FFFD itself cannot be part of an argument.

**Test.** `InvalidInputTest.refusesAnArgumentThatTheLocaleCouldNotDecode`.
