# A full disk at the user's gave a false conflict

**Found by** the outside test of the clients.

**Seen.** The user's disk was full for a moment while a log was followed. `mpirun` exited with 5, and called a cut copy hers.

**Cause.** After a failed write the copy was not signed, and its record could not be written, so it counted as her edit.

**Fix.** The copy is signed after every write, also one that failed. That needs no room.

**Test.** `a_copy_that_could_be_neither_written_nor_recorded_is_no_conflict` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** None.
