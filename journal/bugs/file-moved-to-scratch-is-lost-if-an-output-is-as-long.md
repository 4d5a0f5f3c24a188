# A file that was moved to scratch was lost if an output was as long, or a link led there

**Found by** an independent test of MPI jobs.

**Seen.** `mv survey $TMPDIR`, followed by a filter into another name or by a link in its place, left no survey, with exit 0.

**Cause.** Any new file of the same length passed for the original renamed, and anything at its path for its successor.

**Fix.** A successor is a file with bytes. A renamed copy has the original's date as well as its length.

**Test.** `losses::a_file_whose_only_copy_may_be_in_scratch_is_kept`.

**Cost.** Under `--no-shared-folder`, a job that renames a file, changes it and leaves something in scratch keeps the original, with exit 5.

**Also seen** by `file-moved-to-scratch-is-lost-if-a-link-leads-there`, which now holds. A file that a rank moves to scratch is gone, with exit 0, if the rank leaves a link to it in its place.
