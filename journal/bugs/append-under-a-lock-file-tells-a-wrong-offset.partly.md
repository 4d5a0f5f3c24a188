# An append under a lock file told a wrong offset

**Found by** an independent test of MPI jobs.

**Seen.** Three nodes appended to an archive under a lock file, and noted `tell()`. The index was 0 0 0 1000 for 0 1000 2000 3000.

**Cause.** A lock did not refresh files that were open only for writing, so Linux kept their old lengths.

**Fix.** A lock refreshes all open files. Two cases remain in which `tell()` is stale, though the bytes land rightly: turns that take no lock, and a file that another node has cut shorter, since a mount can only tell Linux of a greater length.

**Test.** `any_lock_guards_any_file_however_it_ends` in `testing/system/tests/folder`, habit `random_turns`.

**Cost.** A lock fetches the last block of each open file that another node has made longer. Not measured.
