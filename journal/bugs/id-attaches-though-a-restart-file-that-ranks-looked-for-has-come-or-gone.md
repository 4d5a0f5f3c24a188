# `mpirun --id` overlooked a restart file that had come or gone

**Found by** an independent test of MPI jobs.

**Seen.** It gave the old answer where ranks had looked for a file, and had then written one of that name.

**Cause.** A miss was forgotten when the name was given, even if it was removed again. A file that was found but not read passed for a mere output.

**Fix.** Misses are kept, and a file that ranks found counts like one that they read.

**Test.** `files::an_id_knows_exports_linked_files_and_the_folders_that_its_job_made`.

**Cost.** `--id` is refused once an output is removed that was there before the job.
