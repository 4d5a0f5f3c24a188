# A rank overwrote a file that its user may not write

**Found by** the second outside test of the clients.

**Seen.** A rank wrote to another account's file of mode 644 in the user's folder. The delivery replaced the file and kept no copy, with exit code 0.

**Cause.** Ranks see every file as their own. The delivery only renames, for which the file's mode does not count.

**Fix.** The delivery asks the system whether the user may write each file that the job has written to. If not, the file stays, the job's version is `NAME.from-ID`, and the exit code is 5. Such a file is not followed either. Removing it, or renaming another over it, works as it does in the user's shell.

**Test.** `a_file_that_the_user_may_not_write_is_left_alone_unless_the_job_only_replaced_it` in `crates/api/client/src/mpi/folder/commit/tests/colleagues.rs`.

**Cost.** The rank's own write still succeeds, since the hosts that serve an export cannot tell what the user's account may do. With `--no-shared-folder`, a file that was replaced counts as written.
