# A mapped write erased other ranks' bytes

**Found by** the outside test of the shared folder.

**Seen.** Rank 0 filled a file with `write()` and mapped it. Each rank stored its own bytes, and only rank 0's were left.

**Cause.** A node remembered what it had given Linux only for pages that were read. Pages from `write()` were compared with the present file, so the others' bytes looked like this rank's changes.

**Fix.** It remembers the written bytes too, for every file that may be mapped.

**Test.** The habit `mapping_written` of `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** A second copy of such a file's layout in the node's memory.
