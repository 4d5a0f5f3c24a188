# An unseen writer went on in a file that a delivery had replaced

**Found by** an independent test of the clients.

**Seen.** A colleague had her table open for appending while a job added a row. Her later rows were in no file, and the exit was 0.

**Cause.** Another account's file takes no lease, and its processes cannot be looked into. That passed for no writer.

**Fix.** Such a file is taken to be open: what the job added is appended to that very file, and no copy of a log replaces it meanwhile.

If the job did more than append, the durable draft is written over that file, once it has been verified and room has been reserved (`so_is_it_rewritten`). A delivery that is killed meanwhile leaves it half new, and the next one keeps that beside the job's file.

The user's own file is still replaced if its writer is on another machine. Nothing on this one shows such a writer, and to write over every file would give up that each appears whole or not at all.

**Test.** `rows_are_added_to_a_colleagues_very_file_since_she_may_have_it_open` in `crates/api/client/src/mpi/folder/commit/tests/colleagues.rs`.

**Cost.** Another account's log is not followed while the job runs.
