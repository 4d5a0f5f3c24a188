# Ranks' own tables differed between sites

**Found by** an independent test of the fixes to what kernels read.

**Seen** Each rank read its own part of a model, and one site had old parts. `mpirun` exited with 0.

**Cause** MPI jobs have no closing check.

**Fix** `mpirun` holds the register against the user's machine, and exits with 1 if a file differs. The job's files are still delivered. Left: a file that the user's machine lacks, or a job whose `--sites` leave out the user's.

**Test** `a_file_that_only_one_rank_reads_is_held_against_the_users`.

**Cost** The client hashes what the ranks have read outside the job, up to 1 GiB a file.
