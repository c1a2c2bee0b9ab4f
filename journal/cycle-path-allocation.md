# Allocation on the cycle path

The target is no allocation per message. `scripts/benchmark allocation` doubles the messages on the same nodes, on the guess that
allocation per batch would then stay constant. It did not: workers allocated 405 bytes more for each added step.

A flight recording of `jdk.ObjectAllocationInNewTLAB` shows why. It covers the event loop threads for 10 s at 400 substations, with
`-XX:TLABSize=8k -XX:-ResizeTLAB`. It misses arrays that are allocated outside a TLAB, so it understates the large ones.

| share of 3,174 samples | site on a worker |
| --- | --- |
| 33% | `EntryBatch.takeBytes`: the copy of an outgoing batch |
| 30% | `ByteSource.readBytes`: the copy of an incoming batch |
| 21% | Frame decoding, buffer views and TLS records |
| 5% | Snapshots and their reports |

| share of 5,030 samples | site on a gateway |
| --- | --- |
| 31% | Copies of batches: decoded, logged, and sent to clients |
| 29% | Other objects of the record codec |
| 4% | `TickRanges.addRange` |
| 6% | The clock and the completeness check in `GroupMember` |

None of the worker's 15 largest sites runs per entry. A batch is one array, but its size is the sum of its entries, so bytes per
message do not fall to zero. Messages own their arrays because the simulated transport and the codec treat them as immutable values.
Removing the copies needs pooled buffers with a lifetime, in both transports.

## Reused arrays

`EntriesCodec` now writes a batch of up to 16 KiB straight into a TLS record, and reads it into one reused array. At 400 substations, workers
went from 2.3 to 0.64 MB per tick and gateways from 1.7 to 1.39. Larger batches, the gateways' records and the TLS engine's result objects still
allocate, so the target of nothing per message is missed. What remains was not profiled again.
