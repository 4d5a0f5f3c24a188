# An input that was empty could be filled unnoticed

**Found by** the lab tests.

**Seen.** An MPI job ended with exit 0 on an empty file that had since got its rows.

**Cause.** To spare an empty lock file whose date moves, a fix had left all empty files out of the last check.

**Fix.** That fix is undone, since a wrong answer is worse than a false failure. The lock file's bug is open again. It needs a check that asks whether a file is still empty.

**Test.** `an_input_that_was_empty_at_the_first_look_fails_the_job_once_it_is_filled` in `testing/system/tests/mpi/files.rs`.

**Cost.** None.
