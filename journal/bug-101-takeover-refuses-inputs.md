# Bug 101: A takeover refuses punctual inputs if the deadline is long

A model that tested the gateways found it: at 200 Hz and `deadline_ms: 10000`, a paused proposer cost about 120 inputs.

**Cause.** A takeover waits an eighth of the deadline, and inputs were kept for only 64 ticks behind the clock. An input wait of over 128 ticks lost inputs in the same way, with one silent substation and no fault.

**Fix.** An input is kept until 64 ticks after its deadline.

**Cost.** A stalled group buffers more ticks, within the same 64 MiB of payloads per gateway.

**Test.** `LongDeadlineTest`.
