# A job with scratch exited with 5 if it left an old log empty

**Found by** an independent test of the changes to the MPI folder.

**Seen.** Under `--no-shared-folder`, a sound job with a byte in scratch exits with 5 if it leaves empty a file that had bytes, such as the last run's `2>errors`.

**Cause.** An empty file never counted as a successor.

**Fix.** It does, unless scratch has a file of the original's size.

**Test.** `in_a_ranks_copy_a_renamed_file_stands_for_one_original_and_an_emptied_log_is_no_loss` in `mpi/losses.rs`.

**Cost.** Not measured.
