# A checkpoint dropped empty folders, and turned links into files

**Found by** the outside check of the known limits.

**Seen.** After a restart `done.1/` was gone and `latest` was a plain file.

**Cause.** Only files were listed.

**Fix.** See [checkpoint-files-come-back-with-their-times-reordered](checkpoint-files-come-back-with-their-times-reordered.md). A link to a file or a folder outside `$GRIDSPAN_CHECKPOINT` is still saved as what it leads to, which may be gone after a restart.

**Test.** `files_come_back_with_their_times_links_and_empty_folders` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** As there.
