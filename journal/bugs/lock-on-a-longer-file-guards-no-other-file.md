# A lock on a file of over 256 bytes guarded no other file

**Found by** an independent test of MPI jobs.

**Seen.** A counter that was guarded by a lock on a file of parameters came to 50 for 100, with exit 0.

**Cause.** Only a lock on a short file was taken to guard others.

**Fix.** Every lock publishes and refreshes all open files, also a lock on a range.

**Test.** `any_lock_guards_any_file_however_it_ends` in `testing/system/tests/folder`, habit `random_turns`.

**Cost.** Each lock and unlock in a job on several nodes now writes back and drops the pages of all files that the node has open for reading and writing, and each lock asks the gateway about all its open files. Four ranks that store to alternate bytes of a mapping, and take an unrelated lock at each step, went from 0.04 s to about 1.5 s a step on a busy machine.
