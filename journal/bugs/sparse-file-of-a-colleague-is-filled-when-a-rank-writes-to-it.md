# A colleague's sparse file was filled when a rank wrote to it

**Found by** an independent test of an earlier fix, which had brought it.

**Seen.** Five bytes made a volume take 200 MB.

**Cause.** Another account's file is written over, and all of it was.

**Fix.** What is a hole in both versions is left out.

**Test.** `a_colleagues_file_keeps_its_holes` in `crates/api/client/src/mpi/folder/commit/tests/colleagues.rs`.

**Cost.** None.
