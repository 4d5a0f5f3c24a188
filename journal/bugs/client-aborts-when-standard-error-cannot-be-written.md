# The client aborted when standard error could not be written

**Found by** the outside test of the clients.

**Seen** With `2>/dev/full`, `run` died of SIGABRT and wrote no output.

**Cause** `eprintln!` panics when it cannot write.

**Fix** The command line has printing macros of its own, which do not panic, and the libraries ignore such a failure.

**Test** `a_command_does_its_work_although_its_messages_cannot_be_written` in `testing/system/tests/jobs/own_files.rs`, and `a_program_may_fork_and_is_not_killed_by_a_broken_pipe` in `testing/system/tests/jobs/c_library.rs`.

**Cost** None.
