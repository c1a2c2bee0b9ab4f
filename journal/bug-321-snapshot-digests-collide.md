# Bug 321: snapshots with different histories had equal digests

**Found by** one run of `ChangeDuringDisputeTest.newDelayedInputGetsNoValueFromUnselectedSteps`. No cycle from the first differing tick on got a result.
The defective component hashed readings of the real clock, so the seed did not determine the run, and 72 repetitions passed.

**Search.** Simulated components now draw from `InjectedNoise`, which the simulation's seed determines.

| runs | failed |
| --- | --- |
| 2,150 noise seeds at the simulation seed of the test | 0 |
| 620 with noise of 1 to 3 bits, so that replicas agree by chance | No stall |
| 1,200 with the real clock | 0 |
| 2,150 simulation seeds | One stall, and one run that failed the correct successor |

**Wrong guesses.** The failure message lists three cycles at most, which was read as "later cycles had results", and pointed at the gateways' gaps. The region had stalled for good.
The rarity then suggested a race. In both failing runs, two replicas with different history hashes reported one snapshot digest.

**Cause.** A digest consists of the CRC-32C of an image's blocks, and the image's header ended in its own CRC-32C, in big-endian order. The outer checksum then depends only on the
inner one XOR its byte reversal, which has 16 bits. Images that differed only in the header's history hash thus collided once in 65,536 pairs. The managers took such a pair for a quorum.
In the first run they waited for a consumer that got no quorum of frames. In the second they took a restore point for agreed, and so blamed the version that had started from it.
[Bug 136](bug-136-digest-of-checksummed-payloads.md) has the same cause.

**Fix.** Version 2 of the header, the first with a history hash, ends in a CRC-32, which has another polynomial.

**Test.** `ImageHeaderTest` requires 2,000 different checksums, and fails without the fix.
