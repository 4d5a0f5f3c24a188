# A stamped header hid the rows that a restart had doubled

**Found by** an independent test of MPI jobs.

**Seen.** A program stamped the first line of its table at each start, and then appended. Rows came twice, with exit 0.

**Cause.** Any write within the file was taken for the program's own cutting back.

**Fix.** Only a write over the file's last byte, or a truncation, counts as that.

**Test.** `only_a_file_that_grew_after_the_restart_file_and_is_appended_to_again_is_named` in `crates/core/folder`.

**Cost.** A file whose index is rewritten and which then grows, as HDF5's do, is named too.
