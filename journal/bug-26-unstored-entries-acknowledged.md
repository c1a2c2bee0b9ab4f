# Bug 26: a follower acknowledged entries that it had not stored

A model that tested the managers' storage found it. While a follower's fsync stalled and its connection was reset, a change was
reported as committed. After the leader's death it was `held` again.

**Cause.** Ratis takes an append for a duplicate if a queued one has the same first index, and acknowledges the longer one. Turning
that path off, as first suggested, is not enough: Ratis then finds a resent entry in its cache, and answers before the fsync.

**Fix.** That path is off, and `DurabilityInterceptor` passes appends, snapshot chunks and vote requests to Ratis one at a time. Each
is durable before it is answered. Five defects that Ratis fixed after 3.3.1 were checked by reading:

| defect | effect here |
| --- | --- |
| RATIS-2906: an early acknowledgement after a truncation | It could reach us. The reply now waits for the flush index |
| RATIS-2644: an acknowledgement after a vote in a later term | It could reach us. A vote now waits for the append |
| RATIS-2902: an installed snapshot drops queued writes and lowers the flush index | It could reach us. No append is pending during an install, and a snapshot that the log contains is skipped |
| RATIS-2645: a failed write of term and vote is survived | It now stops the node if a peer's request caused the write. A candidate sends no request after that failure, and a restart never relies on the stored vote |
| RATIS-2761: an election locks the wrong object | Not changed. We found no interleaving with two leaders, because granting a vote ends the own candidacy. Two overlapping writes of the vote can fail, which stops the node |

**Cost.** A follower shares an fsync only among the entries of one request, and a vote waits for a running fsync.

**Test.** `DurabilityInterceptorTest`.
