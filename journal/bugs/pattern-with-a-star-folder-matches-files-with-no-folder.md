# A pattern with `*/` matched files that are in no folder

**Found by** the review of the checkpoints' fix.

**Seen.** `'*/*.dat'` matched rank 0's `energy.dat`, which put the ranks out of step. After a node's death the job exited with 0 and a wrong answer.

**Cause.** So that a pattern could begin with `./`, every path was also tried with `./` before it, and `*` matched the dot.

**Fix.** The `./` is taken off the pattern instead. Such a pattern is tried only on the path within the job's folder or the rank's own.

**Test.** `a_pattern_matches_in_the_folder_that_it_names` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** None.
