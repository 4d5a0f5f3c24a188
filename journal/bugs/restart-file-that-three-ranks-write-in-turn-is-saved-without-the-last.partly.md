# A restart file that three ranks wrote in turn was saved without the last part

**Found by** the outside review of the fix for restart files with only a header.

**Seen.** The ranks appended their parts with a barrier after each. After a restart the job exited with 0 and gave 57 for 63.

**Cause.** A new file was watched for two barriers only.

**Fix.** It is watched until two barriers past the last one that has seen it grow, and for at most one for each rank.

**What is left.** The first step of each start only shows the habit. A file that rank 0 has opened a second time is still watched for one barrier: to watch longer would mix steps in programs whose other ranks append before rank 0.

**Test.** `a_file_that_three_ranks_write_in_turn_counts_after_the_last` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** A `stat` at each of those barriers.
