# `mpirun --id` was refused for any new file after many misses

**Found by** an independent test of the changes to the MPI folder.

**Seen.** Once ranks have looked up 16,384 new names in a folder that the job made, `mpirun --id` is refused for any unrelated new file.

**Cause.** Misses in the job's own folders used up the bound, and a further miss counts as a listing.

**Fix.** The user's folders have a bound of their own.

**Test.** `an_id_attaches_although_its_job_has_linked_an_input_or_missed_many_names_of_its_own` in `mpi/files.rs`.

**Cost.** Not measured.
