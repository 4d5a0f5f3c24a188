# `mpirun --id` was refused after its job had linked an input

**Found by** an independent test of the changes to the MPI folder.

**Seen.** `mpirun --id` is refused at once if its job read a file by one name and linked another of that file's names.

**Cause.** The delivery's new link moved the input's stamp.

**Fix.** The origins of links are excused too.

**Test.** `an_id_attaches_although_its_job_has_linked_an_input_or_missed_many_names_of_its_own` in `mpi/files.rs`.

**Cost.** Not measured.
