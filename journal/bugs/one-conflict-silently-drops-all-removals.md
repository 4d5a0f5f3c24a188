# One conflict silently dropped all removals

**Found by** the outside test of the shared folder.

**Seen.** After one `.from-ID` conflict, all the files that the job had removed or moved away stayed, and none was named.

**Cause.** A result that left out any file dropped every removal, to protect that file's original.

**Fix.** Only that original is protected: its removal is listed as of a file that the job did not see, so the delivery keeps and names it.

**Test.** `a_file_that_cannot_be_saved_does_not_cost_the_removal_of_another` in `crates/core/folder/src/tests.rs`.

**Cost.** None.
