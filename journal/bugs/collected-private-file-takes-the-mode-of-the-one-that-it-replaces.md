# A collected private file took the mode of the one that it replaced

**Found by** an earlier check, which listed it in the known issues.

**Seen.** A file of mode 600 came home as 664.

**Cause.** The old mode was copied, so that a user's private file would stay private.

**Fix.** The group and the others lose their rights if the kernel had not let them read. That is taken from the archive. The draft's mode would have been simpler, but under a `umask` of 077 every second run would then have closed the files that the user had shared.

**Test.** `a_file_that_replaces_another_is_private_if_either_was` in `crates/runtime/collect/src/tests.rs`.

**Cost.** One `stat` for each private file, and its name in memory if it replaces one.
