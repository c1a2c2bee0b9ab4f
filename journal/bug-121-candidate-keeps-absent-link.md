# Bug 121: `replay --candidate` missed differences behind a failed producer

Found by a model that tested the operator's tools. A candidate that fixed a producer showed no difference in the region that reads it as a
delayed input.

**Cause.** The candidate was given every recorded absence of a link, also those that only the producer's failure had caused.

**Fix.** An absence is kept only if the recorded producer had an output.

**Cost.** None.

**Test.** `RecordedTickTest`.
