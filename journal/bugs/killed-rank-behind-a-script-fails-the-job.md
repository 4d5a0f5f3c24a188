# A killed rank behind a script fails the job

**Found by** the outside test of MPI.

**Seen.** An MPI process that a script had started got `SIGKILL`. The job failed with 137, where it should have restarted.

**Cause.** The node saw only the script's exit code.

**Fix.** If a script exits with 137, 143 or 129 while its MPI process has neither finalized nor aborted, the rank counts as killed. That is how a shell ends whose last command was killed, or which has `set -e`.

A script that hides the status is [another bug](killed-rank-whose-script-hides-it-fails-the-job.md).

**Test.** `a_rank_behind_a_script_that_is_killed_or_paused_costs_a_restart`.

**Cost.** A program behind a script that itself exits with one of those codes, without `MPI_Finalize`, is restarted until `--max-restarts` fails it.
