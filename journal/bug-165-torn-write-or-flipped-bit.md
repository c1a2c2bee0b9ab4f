# Bug 165: A torn write is taken for a flipped bit, and a flipped length for a torn write

A model that read the fix of bug 30 suspected it, and a unit test showed both. Only a group's single gateway is affected.

**Cause.** The log took every checksum that one inverted bit explains for corruption. A torn write whose unwritten end has one set bit looks the same, so the gateway
refused to start after a power loss. And the search left out the frame's length, so such a flip in the last record discarded accepted inputs.

**Fix.** The search includes the length. A bit in a sector that holds only zeros counts as unwritten.

**Cost.** A flip of the only set bit in the log's last sector is taken for a torn write.

**Test.** `LogDamageTest`.
