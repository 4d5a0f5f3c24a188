# A copy of a mapped file was all zeros

**Found by** the outside test of the clients.

**Seen.** A rank sized a file, mapped it, stored to it and ran `cp`. The copy was all zeros, with exit code 0.

**Cause.** The stores were still in Linux's cache, so the node took the file for one hole. `cp` asks where the holes are, and `tar -S` reads nothing of a file that has no blocks.

**Fix.** A file that may be mapped on a node shows no holes there, and a file that is not empty has at least one block.

**Test.** `a_copy_of_a_mapped_file_has_its_stores` in `testing/system/tests/mpi/unsynced.rs`.

**Cost.** A copy of a sparse file that is open for reading and writing on the same node may not be sparse.
