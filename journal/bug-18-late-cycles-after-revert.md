# Bug 18: Cycles are late at the first cut after a diverging version

It was known from `DefectiveRolloutTest`, which failed with seeds 2, 4 and 6.

**Cause.** The replicas of the failed version keep different states, also under the version that replaces it. The next cut names one, and both other replicas stopped their fragments at once to load it.

**Fix.** Only a quorum of replicas takes the named state at that cut. The rest keep voting on outputs, and the following cut outvotes them as usual. Lowering the quorum to the named replica was rejected, because it would turn off the vote for every component of the fragment.

**Cost.** One replica keeps its differing state for one more cut interval.

**Test.** `DefectiveRolloutTest`, now with seeds 0 to 9.
