# Forward steps of a majority of gateway clocks

## Problem

A tick with a missing input is sealed once `input_wait_ms` has passed on a majority of clocks. Two clocks that jumped 20 s ahead for 2 s sealed 20 s of
future ticks, and the region refused inputs for 22 s (promise-check-after-fixes.md, finding 3).

## Options

| option | outcome |
| --- | --- |
| Let the clock gain on the monotonic one at a fixed rate | Rejected by calculation. At 1%, a fast clock uses up a 40 ms input wait in 4 s, and following a correction of a minute takes 100 minutes |
| Never follow a step | A gateway that started with a slow clock would stay slow until its next restart |
| Follow a step when an input or a sealed tick lies within one deadline of the new time | Chosen. Substations have synchronized clocks, and their inputs are what an early seal would refuse |

With no input at all, nothing confirms a correction, but `step_when_absent` components still need their ticks. The clock then gains 10%.

## Results

`ClockStepTest` runs in virtual time. Its first two cases failed before the change.

| two of three clocks | result |
| --- | --- |
| 20 s fast for 5 s, with inputs | No input refused, and no tick late |
| The same without inputs | On time 0.6 s after the correction |
| 2 s slow since their start, then corrected, with inputs | On time after 0.3 s |
| The same without inputs | On time after 22 s |

A gateway that starts with a fast clock has no earlier reading to compare with. A step smaller than the deadline was followed at once, and refused every input.
Confirmation now needs a tick within the input wait (promise-check-after-recovery-fixes.md, finding 3).
