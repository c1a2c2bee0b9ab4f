# Bug 561: a gateway sealed a slow output under the old rate

**Problem.** A gateway that had neither the assignment of a rate change nor its activation record still started ticks for one window. It offered the new version's output after the old latency. If one of its peers
was down, the other merged that estimate, and the consumers got the output early: a wrong command, on which all replicas agreed. No seed had shown it. A directed test did, at 3 of 9 times of the second fault.

| option | why, or why not |
| --- | --- |
| The latency in the frame | It does not cover an old output that a newer one supersedes, and enlarges every frame |
| Commit only when every member has the assignment | One gateway that cannot reach the managers would block the change |
| Offer an output only when the epochs of all earlier ticks are decided | An activation's lead can be two ticks, so the links of a tick would wait for the previous decision |
| Drop a wrong value when the record is read | The workers' frames, the result log and `replay` would each need the same rule |
| **A new sealed stream for each rate** | Chosen. A switch between fast and slow already had one |

A gateway that does not know of the rate offers the output in the old stream, which no consumer reads from the activation tick on. One that offers it in the new stream has the assignment and an attempt's tick.
That also replaced the search through the frames of every rate that could be due. The consumers get a revision with the new stream; the change locked them already. Held values go by name, and stay.

**Test.** `SlowComponentTest.gatewayThatKnowsNothingOfANewRateSealsNoOutputEarly`.
