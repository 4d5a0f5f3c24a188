# A file that was moved to scratch was lost to its filtered copy

**Found by** an independent test of the changes to the MPI folder.

**Seen.** A file that a rank moves to scratch is gone, with exit 0, if an output of its length is given its date.

**Cause.** Any new file of the original's length and date passed for the original renamed.

**Fix.** That is believed only in a rank's own copy of the folder, where renames are not seen.

**Test.** `a_file_whose_only_copy_may_be_in_scratch_is_kept` in `mpi/losses.rs`.

**Cost.** Not measured.
