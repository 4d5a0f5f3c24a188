# An upgrade dropped the saved checkpoint of an open MPI job

**Found by** an independent test of the operator's tools.

**Seen.** A job of 0.3 or 0.4 had "checkpoint 2 saved", and had appended to a log of the user's. After the upgrade, neither `wait` nor `fetch` gave any of its files.

**Cause.** Those releases saved no list of changes for a checkpoint that rests on a file of the user's, but only the folder's tree. A job that ended kept its checkpoint only if it had that list.

**Fix.** The takeover makes such a tree the job's result, and the client works the changes out from it. The tree does not say which file the job made of which, so every original that it replaced or removed is kept beside the new file.
Only a takeover at version 6 or later does this. If every ending did, replaying an old log would name blobs that were deleted long ago. A consortium that has already gone to 0.5 has lost those bytes for good.

**Test.** `the_checkpoints_files_come_back`, in each upgrade of `testing/system/tests/operator/earlier_releases.rs`.

**Cost.** The replicas keep the checkpoint until the failed job is removed.
