# Unfit software is accepted, and fails without its reason

**Found by** the outside test of MPI, while it looked for why `ranks_bring_their_own_software` had failed in CI.

**Seen.** The software needed a newer C library than any node had, and the scheduler's site was paused at the submission. The job was accepted, and
then failed with exit 1 and "too many ranks: 0 slots".

**Cause.** A submission is not refused while any site's nodes are unknown, which is right. But once the job was in, only slots were counted.

**Fix.** A job that finds too few slots asks what its submission asked. If it fits on no known node, it fails with that reason and exit 2.

**Test.** `a_job_that_was_accepted_but_fits_on_no_node_fails_as_it_would_have_been_refused`.

**Cost.** None.

## The test that failed in CI

It had a second weakness, which is the likelier cause: it demanded ranks at north and east, but let the scheduler choose. A site that is silent for a
second rightly gives way to another. The test now names the two sites, and still demands each rank's place. So does `both_mpis_make_one_world_of_three_sites`,
which had the same weakness. That the nearest sites are chosen is tested beside `placement::nearest`.
