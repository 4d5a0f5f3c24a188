# Ranks that disagreed on counts exited with 0

**Found by** an independent test of MPI jobs.

**Seen.** Within one site, a rank sent two numbers where the root of `MPI_Gatherv` expected four, which then summed stale cells. The stock launcher does the same.

**Cause.** The checksum of calls held only what all ranks know.

**Fix.** A block's sender adds a multiple of its length, and its receiver takes that off. Neighbourhood collectives and intercommunicators have [a check of their own](ranks-that-disagree-with-neighbours-or-another-group-exit-0.md).

**Test.** `ranks_that_disagree_within_one_site_stop_the_job_and_are_named`.

**Cost.** A `v` or `w` call reads its counts once more. Not measured.
