# Bug 35: a wrong restore point gained a majority by being copied

Found by a model that tested the workers. With one worker down and a flipped bit on another, every command after `revert --restore-state`
was wrong.

**Cause.** A returning worker copied the image from any peer, and that copy then counted as a vote.

**Fix.** No worker copies or loads a saved state before the managers have logged its digest. `RestorePointVote` takes it from a quorum of
the replicas that computed it. Two that differ open a dispute, and the recomputation revokes both images. If three differ, the image is
discarded, so that cuts continue. A wrong copy of one import also revoked all later imports on that worker; now only that copy goes.

**Cost.** Format version 3 of the managers' log. The second copy of an import starts up to 1.4 s later. Restore points of earlier releases
get the digest of most of their copies, because nothing else is known of them.

**Test.** `WrongSavedStateTest.confirmsTheRightRestorePointWhileTheThirdReplicaIsDown`.
