# Ranks that disagree within one site hang, or exit with 0

**Found by** the outside test of the known issues.

**Seen.** Two ranks of one site each broadcast as the root, and the job exited with 0. With `MPI_Bcast` against `MPI_Allreduce` it hung.

**Cause.** Only calls that span sites were compared.

**Fix.** Each rank notes the kind, root and size of its calls within a site. A rank that has made none for 3 to 6 s reports its last 64 to the site proxy, which fails the job and names two that differ.
`MPI_Finalize` compares a checksum of all calls, so such a job never exits with 0. To compare before each call would double the time of a short one.

Still unnoticed are ranks that wait on different communicators (the script's `VARIANT=communicators`), since they agree on every call, and a hang in which one rank has gone over 64 calls beyond another.

**Test.** `ranks_that_disagree_within_one_site_stop_the_job_and_are_named`.

**Cost.** Each collective within a site looks up its communicator and takes an uncontended lock. Each such rank has one more thread, which wakes every 3 s, and `MPI_Finalize` has one more reduction within the site. An incarnation with a gateway or node of an earlier build is not checked.
