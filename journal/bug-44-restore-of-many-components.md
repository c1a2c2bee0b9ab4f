# Bug 44: a restore of 2,400 components timed out

Found by a model that tested the operator's tools. Workers had thousands of files after 60 s.

**Cause.** Each image of an import had its own transfer, file and fsync, and its own load.

**Fix.** The images of one import or change are copied together into one file, and loaded together.

On a busy disk it timed out again, as did `4210232e`: a source still read each image with a direct read of its own, and a copy took 25 s. Images of up to 64 KiB are now read through the page cache.
Only the second attempt after a wrong checksum bypasses it.

**Cost.** Such a file stays until its last image expires.

**Test.** `SnapshotFileCountTest`.
