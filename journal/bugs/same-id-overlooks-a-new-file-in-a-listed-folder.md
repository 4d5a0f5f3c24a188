# An id overlooked a new file in a folder that its ranks had listed

**Found by** an independent test of the known limits of MPI jobs.

**Seen.** The same `mpirun --id` attached, and gave the old answer with exit 0, after a shot had come to a folder whose files the program sums.

**Cause.** Only the files that ranks had read, or had missed by name, were compared.

**Fix.** The job records the names in each folder that its ranks list, and the command compares them. [Python's search for modules counts too.](an-id-overlooks-rewritten-files.md)

**Test.** `an_id_does_not_attach_once_a_folder_that_its_ranks_listed_has_other_names` in `mpi/files.rs`.

**Cost.** Any new file in a listed folder makes it another job.
