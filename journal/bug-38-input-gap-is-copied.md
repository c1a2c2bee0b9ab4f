# Bug 38: A gap in one gateway's input history is copied to all

A model that tested the gateways found it. After one flipped bit and a re-imaging of each gateway, `replay` found no inputs for most of a segment.

**Cause.** The peer sent results without the inputs after the bad frame, and the receiver counted those ticks as copied.

**Fix.** The receiver checks each page's records against the input digests of its results. A tick without its record stays a gap until every peer has been asked. The damaged file itself is not repaired.

**Cost.** One checksum per copied input.

**Test.** `GatewayHistoryTest`, with each peer's history damaged in turn.
