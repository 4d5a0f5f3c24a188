# A half-written restart file counted as finished after `tofile`

**Found by** an independent test of MPI jobs.

**Seen.** A checkpoint with 8 of a restart file's 8,008 bytes replaced a good one, and the restarted job failed.

**Cause.** NumPy's `tofile` closes a duplicate of the descriptor, and a mount cannot tell that close from the last.

**Fix.** Before a cut, each node says whether such a handle is still open. It waits up to a second for Linux's late report of the last close. If one is open, no cut is made, and the log says why.

**Test.** `no_checkpoint_holds_a_restart_file_that_is_still_open` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** A program that begins its next restart file before it closes or unmaps the last gets no checkpoint there, and waits a second.
