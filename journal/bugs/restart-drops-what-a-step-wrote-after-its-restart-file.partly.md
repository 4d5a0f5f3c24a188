# A restart dropped what a step wrote after its restart file

**Found by** the outside test of the clients.

**Seen.** Each step wrote its restart file, then a frame and a row. After a restart one frame and one row were missing, with exit 0 and no word.

**Cause.** A restart undoes all that follows the checkpoint, and the program goes on with the next step.

**Fix.** The rest of the last step and the start of the next make the same calls, and only the second may be undone, so no other instant is right for all programs. The command therefore looks afterwards for a gap: a series in equal strides that lacks just what was undone. Such a row stays in the output. Such a file is named, with exit 5. `mpirun` also says what may be missing whenever a job has gone on from a restart file.

**What is left.** The file's bytes are not brought back. Only the notice tells of rows and files without such numbers, of rows within files, of a file at either end of its series, and of one that the command did not see. To exit with 5 for all that does not come again would fail sound jobs that print times or make temporary files.

**Test.** `what_a_step_wrote_after_its_restart_file_is_kept_or_named` in `testing/system/tests/mpi/checkpoints.rs`, and the unit tests in `gaps.rs` and `rollback.rs` of the client.

**Cost.** Up to 50 MB in `mpirun` for the first million numbered rows, if its output is a file.
