# Bug 136: a payload that ends in its CRC-32 can be reported accepted for another

**Found by** a model that tested the clients. Two senders of one substation sent different readings, each followed by its little-endian CRC-32. Both
were told "accepted" for 20 of 20 ticks.

**Cause.** An answer names the sealed input by its length and CRC-32, and all such payloads have the same CRC-32.

**Fix.** None yet. The digest is part of the substation protocol, which clients in other languages compute themselves, and of the result log. A fix
needs a new version of both.

**Test.** `CycleTest.refusesInputIfAnotherChecksummedPayloadWasSealed` is expected to fail.
