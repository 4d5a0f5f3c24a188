# A lock through a read-only descriptor lost updates

**Found by** an independent test of MPI jobs.

**Seen.** Four ranks on two nodes locked their counter through a descriptor that only read. The sum was 51 for 100, with exit 0.

**Cause.** Such a handle is booked to the node's first rank, and an unlock published only that rank's writes.

**Fix.** An unlock publishes all that any rank of the node has written, to any file.

**Test.** `any_lock_guards_any_file_however_it_ends` in `testing/system/tests/folder`, habit `random_turns`.

**Cost.** Each lock and unlock in a job on several nodes now writes back and drops the pages of all files that the node has open for reading and writing, and each lock asks the gateway about all its open files. Not measured.
