# Bug 146: a producer's edit makes its consumer fail

Found by a model that tested the clients. A change removed a phasor from an aggregator. It was applied, and the stage that read the phasor threw at every tick.

**Cause.** Only edited components, and those between them, were rehearsed and watched.

**Fix.** `ConsumerCheck` steps each unchanged component downstream on the new outputs and on its live inputs. The change is rolled back if it fails on
the former at every tick at which it accepts the latter. A full rehearsal was rejected: a consumer's own defect would block the change that cures it.

Within an automatic revert period, a consumer that keeps failing reverts the last change upstream of it. Earlier changes stay, because the consumer ran with them.

**Cost.** A change waits for a quorum of every component downstream. A consumer's own defect that starts within the period reverts a good change. Without live inputs
the check uses the producers' samples, so a new version whose output on its samples is invalid needs `writeSampleInput`.

**Tests.** `ConsumerRehearsalTest` and `AutomaticRevertTest`.

A model that tested the fix found that a pause of 3 s gave an old failure a new first tick, which reverted a good change of its producer. An earlier lasting failure
that the workers still report now rules that out (`blamesNoProducerForAConsumerThatFailedBeforeItsChange`). Workers forget it when they all restart,
so a watched change logs the components that were failing before it (`blamesNoProducerForAnOldFailureAfterItsWorkersRestart`).

At first, a consumer without live inputs was not checked, because it may reject samples. It is now blamed only if it accepts what the running producers compute from the same
samples (`checksAConsumerWhoseSubstationIsSilent`).

That model also found two consumers that were not checked. One required its input to carry the current tick, so it rejected the live inputs, which are of earlier ticks.
Now it suffices that they exist, and that the consumer accepts the control inputs of [bug 176](bug-176-consumer-check-rolls-back-valid-edit.md). Such a consumer may also accept
the new outputs at their earlier tick, since a producer can copy that from its input (`checksAConsumerThatRequiresAnInputOfItsOwnTick`).

The other read a delayed input, and its region can be outside the change. Its workers now get a `DelayedCheck`, and fetch the rehearsed outputs (`checksTheConsumerOfADelayedInput`).
No rehearsal waits for that check's outputs, because delayed inputs can form loops. The change waits at most 3 s
for it, and not at all for a worker that is down, since a region's fault must not block another's changes. It costs one field each in the assignment and the worker's status.

A model that tested that check found that it rolled back a valid edit. The consumer got the new delayed value beside an input that was computed from the old one.
A consumer is now checked only if every such input has new values too (`appliesAnEditWhoseDelayedConsumerAlsoReadsADerivedValue`).

The components downstream of a delayed consumer were not checked at first. Each now gets a `DelayedCheck` on the outputs of the checks before it. Those follow only same-tick inputs,
which form no loop (`checksAComponentDownstreamOfADelayedConsumer`). It costs three forks per component, and one more field in the assignment.

While a substation is silent, a valid edit is rolled back if a consumer rejects what it computes from its samples. The samples are the only evidence, and a defective edit gives the same.
The reason names `writeSampleInput`, and the edit applies once inputs arrive (`namesTheSamplesIfOnlyTheirOutputsAreRejected`).

A model found that an edit of both a same-tick and a delayed producer is rolled back if their consumer rejects the new value of one beside the old value of the other. That stays: the consumer gets this
mixture at the activation tick, and the last release failed that cycle.

**Still open.** The check ends at a second delayed input, which could lead it through every region. It also ends at a delayed consumer that is rehearsed itself, since the workers exchange one set of
outputs per component. `ConsumerRehearsalTest.checksAComponentBehindTwoDelayedInputs` is expected to fail.
