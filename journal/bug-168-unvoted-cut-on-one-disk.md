# Bug 168: the cut after a failure rests on one disk

Found by a model that compared the documents with the code, and shown in the simulator. Two replicas had differed, and the cut named the first one's snapshot.
Its disk was lost before the second had a copy, and the state was lost with it. With three replicas, the one that keeps running masked this.

**Cause.** The other replica deleted its own snapshot as soon as the cut named another.

**Fix.** It keeps its snapshot until the copy, or a newer snapshot, replaces it. If every copy of the named one is lost, a resolution names one that is left, and logs the
delivered outputs. That applies only to the first cut after a failure, where no snapshot is more correct than another.

**Cost.** One field in the managers' log.

**Test.** `UnvotedCutTest`.
