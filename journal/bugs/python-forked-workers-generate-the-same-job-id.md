# Forked workers made up the same job id

**Found by** the outside test of the clients.

**Seen** After one `submit`, all the workers of a pool chose one id.

**Cause** `fork` copies the state of the process's random generator.

**Fix** Ids come from the operating system.

**Test** `a_program_may_fork_and_is_not_killed_by_a_broken_pipe` in `testing/system/tests/jobs/c_library.rs`, since C and Python share that code.

**Cost** None.
