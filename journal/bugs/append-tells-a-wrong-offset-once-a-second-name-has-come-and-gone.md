# An append told a wrong offset once a second name had come and gone

**Found by** an independent test of MPI jobs.

**Seen.** After `link` and `unlink` of a second name, `tell()` under a lock ignored another node's truncation.

**Cause.** A node makes Linux learn a new length by looking the file up. The tree gave it the latest name, which was gone.

**Fix.** The tree checks that name, and otherwise searches for one that the file still has. To do so at each removal would make `rm -r` of a tree of hard links quadratic.

**Test.** `offsets_dates_and_locks_are_right_after_another_nodes_turn` in `testing/system/tests/folder`.

**Cost.** For such a file, one search of the tree whenever its length is corrected.
