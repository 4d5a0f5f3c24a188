# A power cut gave a followed log a false conflict

**Found by** an independent test of the order of syncs.

**Seen.** After a power cut on the user's machine, the copy of a log that `mpirun` had followed was taken for an edit of the user's.

**Cause.** What was appended to the copy was not synced, and only its bytes can show that it is no edit.

**Fix.** Each piece is synced.

**Test.** None in the project. Its script held in one run.

**Cost.** One sync for each piece of a followed file. Not measured.
