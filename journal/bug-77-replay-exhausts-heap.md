# Bug 77: a worker that replayed large outputs exhausted its heap

Found by a model that tested the workers. With a 512 MiB heap it exited within seconds of each start.

**Cause.** The limit of 128 MiB on unconsumed frames was checked every 200 ms, in which a replay produces far more. A growing buffer also
needs three times its content.

**Fix.** Each accepted frame counts at once, and the limit is at most a sixteenth of the heap.

**Cost.** With a heap below 2 GiB, a worker buffers fewer inputs while it copies a state.

**Test.** `BufferLimitTest`.
