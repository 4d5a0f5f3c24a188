# A check of the host that held the reference never counted

**Found by** the simulator, in 1 of 2,000 jobs with random delays and a chunk that hangs.

**Seen** One host computed the reference's chunk over and over, and its output was never released.

**Cause** That output was the host's only one in doubt, and the check wrote over it. With nothing left in doubt the check was called off, so its answer was taken for a new output, and doubted in turn.

**Fix** A check that is running stands while the site lacks its chunk.

**Test** `a_check_counts_although_it_writes_over_the_only_output_in_doubt`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** None.
