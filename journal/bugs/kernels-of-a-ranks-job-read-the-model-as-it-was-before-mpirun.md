# Kernels of a rank's job read the model as it was before `mpirun`

**Found by** an independent test of MPI jobs.

**Seen.** A rank updated a model and submitted a job whose parameter file had its path. Each iteration used the first model.

**Cause.** Kernels read the site's disk, which gets what ranks write only at the end. A client has since come to compare what kernels read with its own files, but only at the owner's site. So the bug showed just if the rank ran at another.

**Fix.** A client in a rank always compares what was read at the folder's site, within the folder, and fails if the rank has other bytes there.

**Test.** `launching::a_ranks_job_reads_no_older_model_than_the_rank_has_wherever_the_rank_runs`.

**Cost.** Such files are read once more through the folder.
