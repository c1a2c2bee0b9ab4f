# Bug 233: a confirmed import is lost with one worker's disk

Found by a model that tested the core. `state import` exited 0, the worker that had received the image restarted on an empty disk, and a change with that import timed out.

**Cause.** The command returned after the first worker's fsync. The second one copies the image only once the managers have logged its digest.

**Fix.** The command waits until two disks have it, as a change does. After 60 s plus 1 s per 4 MiB it fails, and deletes the import.
The API reports the count of copies, because the copy of a large image takes longer than one request.

If all holders later lose their disks, `state list` shows 0 copies, and a change with that import is rolled back at once with that cause. So is a change whose
import was never complete, which used to wait for its timeout. Only reports that are later than the change count for that, because an earlier one may precede the last chunk.

**Cost.** An import takes about a second longer, plus the copy. It fails while only one of several workers is up. A change cannot be submitted ahead of its upload.

**Tests.** `OperatorCommandsTest.importReturnsOnceTwoDisksHaveTheImage`, `SavedStateTest.rollsBackAChangeWhoseImportIsLostWithThatCause` and
`endsAChangeWhoseImportWasNeverUploadedBeforeItsTimeout`.
