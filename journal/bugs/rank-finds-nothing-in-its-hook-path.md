# A rank found nothing in its path of hooks

**Found by** an independent test of MPI jobs.

**Seen.** Under `--no-shared-folder`, a solver ran without the hooks in `$SOLVER_HOOK_PATH`, with exit 0.

**Cause.** Every `…_HOOK_PATH` was taken for a version manager's.

**Fix.** Only `…ENV_HOOK_PATH` is, as of pyenv and rbenv. Any other fails the job with a remedy, like other search paths.

**Test.** `only_folders_that_ranks_may_search_need_a_mount` in `testing/system/tests/mpi/environment.rs`.

**Cost.** None.
