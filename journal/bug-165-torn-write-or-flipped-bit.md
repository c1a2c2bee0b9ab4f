# Bug 165: A torn write is taken for a flipped bit, and a flipped length for a torn write

A model that read the fix of bug 30 suspected it, and a unit test showed both. Only a group's single gateway is affected.

**Cause.** The log took every checksum that one inverted bit explains for corruption. A torn write whose unwritten end has one set bit looks the same, so the gateway
refused to start after a power loss. And the search left out the frame's length, so such a flip in the last record discarded accepted inputs.

**Fix.** The search includes the length. A bit in a sector that holds only zeros counts as unwritten.

**Cost.** A flip of the only set bit in the log's last sector is taken for a torn write.

**Test.** `LogDamageTest`.

**A tear inside a sector** was still taken for a flipped bit, if the unwritten end of the frame had one set bit. The simulated disk was then changed twice to avoid that tear, which fitted the fault model to the product.
It tears at any byte again. The two cases leave the same bytes, so no reader can tell them apart: each write now ends with a marker, and a wrong bit that is followed only by zeros is a tear.
Correcting the bit instead would be right in both cases, but a longer tear has that checksum with a probability of its bits over 2^32, and would then be replayed with zeros.
In a log of an earlier release, a flip of the only set bit in its last nonzero byte is now taken for a tear. `SealLogIntegrityTest` tears a single gateway's last write at every byte.
