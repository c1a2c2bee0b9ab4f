# Bug 290: two of three PMU frames were dropped

**Found by** a model that played a protection engineer. At 60 frames a second and 20 Hz, a sag of 33 ms never tripped a stage without delay if it fell between two ticks.

**Cause.** A tick's input was its last frame.

| option | consequence |
| --- | --- |
| Send the frame with the lowest voltage | Only right for one kind of stage, and gives an estimator phasors of different instants |
| Run the network at the frame rate | Triples every component's cost, and the rate is fixed for the life of a cluster |
| A new payload type with a list of frames | Every component that reads `phasors/1` is refused behind an aggregator |
| Append the earlier frames to both payloads (chosen) | Components that address values by index keep working |

Three details came from asking what an existing component does with the longer payload, and what could trip a breaker that did not trip before:

- A component may count the phasors from the size. So the appended values have the shape of phasors, with a quality that is never good.
- A component may rescale a value and copy the rest. The unscaled earlier frames would then trip a stage. So they count only if a checksum over the whole payload holds.
  A stage verifies it only if an earlier frame picks up or its timer runs, because hundreds of stages may read one large estimate.
- With PMUs of different rates, an earlier instant has fewer measurements. One wrong PMU that the median or the residual test outvotes at the tick would decide alone there.
  So such an instant has no frequency and no estimate. That rule also lets the estimator reuse the tick's factorization.

An earlier frame does not end a delay: a pickup in the last frame of one tick and the first of the next is 17 ms long, and must not trip a stage of 50 ms.

No output changes for an input without earlier frames, so delivered ticks replay exactly.

**Cost.** For 118 PMUs with three phasors each, the best of 12 batches on a busy machine, two runs each:

| µs per step | aggregator | `state-estimator-2` | one stage |
| --- | --- | --- | --- |
| 0.1.0 | 11, 11 | 16, 18 | 0.4, 0.4 |
| One frame a tick | 15, 14 | 17, 21 | 0.3, 0.7 |
| Three frames | 50, 65 | 50, 63 | 1.3, 0.8 |

On a real cluster, a mock PMU with that sag once a second tripped nothing through the adapter of 0.1.0, and tripped a breaker through this one.

**Test.** `EarlierFramesTest`.
