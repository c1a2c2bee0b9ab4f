# Bug 560: a change that added a component stayed `preparing`

**Found by** the simulator, in seed 700881. A valid change was rolled back after 60 s with "stage-5 has 0 of 1 required replicas up, caught up and prepared", and three others waited for it.

**Wrong guess.** A revert had been submitted just before, and had renumbered other changes. It had no part in this.

**Cause.** A change waits for a predecessor that alters a delayed input upstream of it. Meanwhile its workers get its revisions, but no plan to rehearse them. The new replica was
prepared before that plan arrived, and `RevisionTracker` learned of replicas only through events. The rehearsal passed, but the replica was never reported as loaded. An edited replica was
rescued by the poll for migrations, and an added one usually by an event of a neighbor in its fragment. This one had hosts of its own.

**Fix.** The tracker reads every revision when a plan arrives, and every unprepared one at each timeout check. So events only make it faster, and no order of them can stall a change.

**Test.** `CombinedRehearsalTest.anAddedComponentIsRehearsedAfterThePredecessorThatAltersItsDelayedInput`. Its first version let the manager place the component, and passed without the fix.
