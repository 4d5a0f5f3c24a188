# A variable that named a folder failed the job

**Found by** the outside test of the shared folder.

**Seen.** Under `--no-shared-folder` even `echo` failed if pyenv had set its path of hooks.

**Cause.** Every variable whose name ends in `PATH` was taken for one in which ranks search, and they cannot see the user's folders.

**Fix.** Those that only shells use are passed over: `MANPATH`, `INFOPATH`, `FPATH`, `CDPATH` and any `…_HOOK_PATH`, unless `-x` names
them. Any other still fails the job, with a remedy. Ranks are not traced, so nothing shows whether they look there, and a program that
misses its plug-in or its table may give another answer without a word.

**Test.** `only_folders_that_ranks_may_search_need_a_mount` in `testing/system/tests/mpi/environment.rs`.

**Cost.** A program that reads a `…_HOOK_PATH` of its own finds nothing there, unless `--software` brings it.
