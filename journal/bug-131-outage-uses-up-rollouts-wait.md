# Bug 131: an outage uses up a rollout's wait

Found by a model that tested the operator's tools. After the cluster had been stopped for longer than the wait, the next wave started at
once, and the defective first wave was never reverted.

**Cause.** Both periods counted tick numbers, which include the empty ticks of an outage.

**Fix.** `RunTimeTracker` follows the sealed ticks of each watched change while its groups are available, and logs a gap as `RecordOutage`.
Such ticks count towards neither period. A new leader starts from the last cut. Restarting the wait at each election was rejected, because
elections would then delay rollouts.

While every cycle failed, that took one entry per 3 s and watched change, without end. Such an outage is now logged as open, and a second entry closes it.

**Cost.** Log format 3. A new leader cannot tell whether the regions ran without managers, so it also extends the periods if the last cut is
older than two checkpoint intervals and 3 s. Shorter outages of the whole cluster still count as run time.

**Tests.** `RolloutTest.outageDoesNotUseUpTheWaitOrTheRevertPeriod` and `AutomaticRevertTest.lastingOutageAddsNoEntriesAndThePeriodContinuesAfterIt`.
