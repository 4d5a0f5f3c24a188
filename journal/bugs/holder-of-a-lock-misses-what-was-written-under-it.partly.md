# The holder of a lock missed what was written under it

**Found by** the outside test of the clients.

**Seen.** Ranks kept a counter open, and locked its folder or a file beside it. Half of the additions were lost, with exit 0.

**Cause.** A lock published and refreshed only the locked file.

**Fix.** A lock on a folder, or on a file of at most 256 bytes, does so for all files that are open on the node.

**What is left.** A lock on a longer file guards only that file, as on NFS. Databases and MPI-IO take such locks for every write.

**Test.** The habit `guarding` of `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** Such a lock asks the site about each open file, and its end drops the node's cached pages of those that are open for both reading and writing.
