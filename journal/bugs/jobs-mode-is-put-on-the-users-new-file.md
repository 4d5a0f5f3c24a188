# The job's mode was put on the user's new file

**Found by** the outside test of the shared folder.

**Seen.** The job changed only a file's mode and date. The user replaced it by a private one, which got mode 666, with exit 0.

**Cause.** Modes and dates were set without a comparison.

**Fix.** They are set through a handle on a file that has been verified. Another file is left alone and named, and a folder that somebody else has made keeps its mode.

**Test.** `the_jobs_mode_is_not_put_on_a_file_or_folder_that_the_user_has_put_there` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** None.
