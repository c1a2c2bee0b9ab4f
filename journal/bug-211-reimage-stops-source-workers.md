# Bug 211: re-imaging one worker made the others exit

**Found by** a model that tested the fix of bug 189. With 1,100 components in one region and a heap limit of 600 MiB, both sources of the copy ran out
of direct memory. `3c718a5` does too.

**Cause.** Each snapshot of a transfer kept its own file open, with a buffer of 516 KiB, until the transfer ended.

**Fix.** A snapshot closes its file after its last byte.

**Test.** `CheckpointFileTest.imageKeepsNoFileOpenAfterItsLastByte`.
