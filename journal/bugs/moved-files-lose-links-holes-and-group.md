# Moved files lost their links, holes and group

**Found by** the outside test of the shared folder.

**Seen.** `mv old new` split hard links, filled sparse files, and dropped the group and extended attributes.

**Cause.** A result did not say which of the user's files an entry began as, so each came back as a new file.

**Fix.** It now does. A file that has only moved is linked to its new name, and keeps its inode. One that was written to, or that moves to another file system, gets the original's holes, group and extended attributes. A moved folder gets the last two.

**Test.** `a_moved_file_keeps_its_inode_and_a_rewritten_one_its_holes` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** A change has a new field. A fetch into another folder has no original, and still makes plain files.
