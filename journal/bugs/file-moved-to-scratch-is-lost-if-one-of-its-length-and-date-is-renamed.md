# A file that was moved to scratch was lost if its twin was renamed

**Found by** an independent test of the changes to the MPI folder.

**Seen.** Under `--no-shared-folder`, a file that a rank moves to scratch is gone, with exit 0, if it renames another of the same length and date, as shots from one archive have.

**Cause.** One renamed file stood for every original of its length and date.

**Fix.** Each stands for one.

**Test.** `in_a_ranks_copy_a_renamed_file_stands_for_one_original_and_an_emptied_log_is_no_loss` in `mpi/losses.rs`.

**Cost.** Not measured.
