# A node's full disk emptied a file without a shared folder

**Found by** the outside test of the clients.

**Seen.** With `--no-shared-folder`, a rank that did not check its writes renamed an empty file over the user's. It came back empty, with exit 0.

**Cause.** A full disk was looked for only if a rank failed, and an empty file needs no room to be returned.

**Fix.** A copy's changes are not returned while the node's disk is full. The job restarts without that node. A disk that was full only earlier is not noticed: the program was then given the error, as on one machine.

**Test.** `so_it_does_without_a_shared_folder` in `testing/system/tests/mpi/changes.rs`.

**Cost.** A restart, even if the rank's own writes had all fitted.
