# Copies that could not be returned destroyed the user's files

**Found by** the outside test of the shared folder.

**Seen.** With `--no-shared-folder`, one rank removed a folder in which another wrote. 50 tables to which that rank had appended were deleted or emptied.

**Cause.** A copy's changed files were first removed from the job's folder and then made anew. That stopped at the first error, and the state was saved.

**Fix.** All changed files are first staged under names of their own, and an error until then publishes nothing. They are then renamed into place, and one error does not stop the others. A folder that another rank has removed is made again, and is a conflict.

**Test.** `a_folder_that_another_rank_has_removed_costs_no_file` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** One more round trip for each returned file, 32 at a time.
