# An input that was empty at the first look stayed empty

**Found by** an independent test of MPI jobs.

**Seen.** A file was still empty when ranks first listed its folder, and complete when one opened it. The rank read nothing, and the exit was 0.

**Cause.** Linux reads no bytes of an empty file, and only a read made a file an input that is checked.

**Fix.** To open an empty file of the user's for reading makes it an input.

**Test.** `an_input_that_was_empty_at_the_first_look_fails_the_job_once_it_is_filled` in `testing/system/tests/mpi/files.rs`.

**Cost.** None.
