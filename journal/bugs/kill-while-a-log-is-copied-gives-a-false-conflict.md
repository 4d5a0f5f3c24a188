# A kill while a log was copied gave a false conflict

**Found by** the second outside test of the clients.

**Seen.** `wait` exited with 5 and left `log.before-ID`, though the user had changed nothing.

**Cause.** A copy is signed and recorded only after it is written, so an interrupted one looked like an edit.

**Fix.** The command notes which log it is about to touch. If that note is left, the delivery takes the file for its copy, provided that it is the original or the beginning of the job's file.

**Test.** `a_kill_at_any_step_of_copying_a_log_is_no_conflict_unless_the_user_then_edits_it` in `crates/api/client/src/mpi/folder/commit/tests/interrupted.rs`.

**Cost.** An empty file is made and removed for each copy. If the job rewrites or removes that very log after such a kill, nothing proves whose the bytes are, so they are still kept.
