# A killed rank whose script hid it failed the job

**Found by** an independent test of MPI jobs.

**Seen.** An MPI process got `SIGKILL`, and its script went on to another command. The job failed, where it should have restarted.

**Cause.** The node saw only the script's exit code.

**Fix.** The node follows the process that calls `MPI_Init`, and asks Linux how it ended. That needs Linux 6.15. Other signals do not count, since `timeout` sends one on purpose.

**Test.** `a_rank_of_mpich_prints_to_a_pipe_and_is_restarted_though_its_script_hides_a_kill`.

**Cost.** A descriptor for each rank behind a script. One that its own script kills with `SIGKILL` is restarted until `--max-restarts` fails it.
