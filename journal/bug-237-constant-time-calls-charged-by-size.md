# Bug 237: constant-time JDK calls were charged by the size of their receiver

**Found by** a model that tested the clients. A step that decoded 64,000 bytes with `ByteBuffer.get(byte[8])`, or scanned 30 KB of text with `indexOf`, exhausted its budget in under 1 ms.

**Cause.** Those calls, `reversed` and `deleteCharAt` had the default charge, a pass over all operands. `setLength` was charged its whole length, also when it shrank.

**Fix.** Each is charged by the elements that it touches. A search from an index is charged afterwards, by the distance, unless its key has over 16 characters.
The first fix missed `ByteBuffer.put(int, ByteBuffer, int, int)`. A list of all allowed methods with an index and a large operand showed the same mistake in
`MemorySegment.copy`, `getChars`, `regionMatches`, `parseInt`, `insert`, `BitSet.nextSetBit`, `Vector.elementAt` and others. Their ranges are limited to the operand, so an invalid one still throws.

**Cost.** A step that an earlier release failed for this reason succeeds in a `replay`.

**Test.** In `JdkCallCostTest`, `repeatsAConstantTimeCallOnALargeOperand` and `chargesACallForItsRangeOfALargeOperand`.

**Upgrades** from `3faf640` and `3c718a5` applied such a step when they recomputed the ticks since the checkpoint. The results do not tell which component failed, or why. So `ReplayCheck` refuses if a gateway has logged
any failed command after the cut of a JAR (`ReplayCheckTest`). A failure in the last second before a power loss is in no log, and one that reached no command contradicts none.
Under running gateways, a replay with another outcome is reported, and changes no logged result (`BudgetChangeTest`).
