# Renaming a folder that another node had moved failed

**Found by** the outside test of the shared folder.

**Seen.** Rank 1 moved `todo/case` to `running/`. Rank 0 then got ESTALE for moving it on to `done/`.

**Cause.** Linux keeps a folder in one place. To move its entry from the old parent it needs a lock that the rename holds, so the retry fails too.

**Fix.** A folder that turns up in another parent is given to Linux under another number, which leads to the same inode. `stat` shows the same number as before.

**Test.** The habit `handing_on` of `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** If another node moves a process's working folder to another parent, `getcwd` and `..` no longer follow when the new name is looked up. Its files stay within reach. That has been [mended since](rank-in-a-moved-folder-writes-into-its-old-parent.md).
