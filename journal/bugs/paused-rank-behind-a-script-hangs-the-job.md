# A paused rank behind a script hangs the job

**Found by** the outside test of MPI.

**Seen.** An MPI process that a script had started got `SIGSTOP`, and the job was never halted.

**Cause.** The node looked only at the process that it had started.

**Fix.** The process that calls `MPI_Init` names itself to its node, which looks at that one too.

**Test.** `a_rank_behind_a_script_that_is_killed_or_paused_costs_a_restart`.

**Cost.** For a rank behind a script, the node reads a few more files of `/proc` each second.
