# An append under a lock file told a wrong offset

**Found by** an independent test of MPI jobs.

**Seen.** Three nodes appended to an archive under a lock file, and noted `tell()`. The index was 0 0 0 1000 for 0 1000 2000 3000. After a first fix it was still wrong once another node had cut the file short.

**Cause.** A lock did not refresh files that were open only for writing, and a mount can tell Linux only of a greater length.

**Fix.** A lock or a sync refreshes all open files. Where a length has changed, the node looks the file up in the ranks' own mount, which makes Linux take either. `tell()` is still stale in turns that take no lock, though the bytes land rightly.

**Test.** The habit `random_turns`, and `offsets_dates_and_locks_are_right_after_another_nodes_turn` in `testing/system/tests/folder`.

**Cost.** A lock starts a thread for each open file that another node has cut short, or that has grown and may be mapped. Such a lock was 2.6 to 5.5 times slower on a busy machine.

**Also seen** by `append-under-a-lock-tells-a-wrong-offset-after-another-node-cuts-the-file`, which now holds.
