# Ranks' files under a dot in the home vanished

**Found by** the outside test of the known issues.

**Seen.** A rank left 3 MB in `~/.solver/results`. The file was gone, nothing was said, and the exit code was 0.

**Cause.** Every name in the home that began with a dot was taken for a cache.

**Fix.** Only well-known caches are. Any other file there that has bytes is named, with exit code 5 and the advice to `--share` its folder.

**Test.** `files_beside_the_working_directory_or_at_home_fail_the_job_but_caches_and_scratch_do_not` in `testing/system/tests/mpi/losses.rs`.

**Cost.** A program that leaves settings in its home now gives exit code 5. Its result is saved and delivered as before.
