# `resume` in a rank read the input from before the MPI job

**Found by** the outside test of the record of requests.

**Seen.** A rank corrected a shot and resumed its stopped job, which ran on the old bytes.

**Cause.** Only a new job's input was compared with what the rank sees.

**Fix.** `resume` compares the input and the exported broadcast files too, at the rank's site and at the user's, and refuses if they differ.

**Test.** `a_job_that_a_rank_submits_has_the_files_that_the_rank_sees_and_obeys_their_export` in `testing/system/tests/mpi/launching.rs`.

**Cost.** A job does not record that its input was written `SITE:PATH`, so a rank that has changed such a file cannot resume it either.
