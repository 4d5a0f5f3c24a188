# Fetching a colleague's MPI job hid the reader's file

**Found by** an independent test of the guards.

**Seen.** His file was left under a hashed name in a hidden folder, and the command exited with 5.

**Cause.** A shared job's id has a slash, and was put into files' names as it was.

**Fix.** `id_in_names` writes it as `ada@oslo+monday`, for kept files and for the state folder.

**Test.** `a_file_that_a_colleagues_job_displaces_is_kept_beside_it` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** None.
