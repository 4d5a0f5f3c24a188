# A path through a link to the working folder gave ranks a stale copy

**Found by** the outside test of the clients.

**Seen** In a folder that was reached through a link, a rank rewrote `mesh.txt`, read `$PWD/mesh.txt`, and got the old bytes, with exit 0.

**Cause** Ranks see the folder under its real path only, so a file under another name was sent as one from outside.

**Fix** `mpirun` puts the real path in place of the shell's `$PWD` in arguments and variables. Programs and search paths keep their names: the review showed that a virtual environment needs that. A path through any other link to the folder is still sent as a copy.

**Test** `mpi/launching.rs`, `a_path_through_a_link_to_the_working_directory_leads_into_the_shared_folder`.

**Cost** A program that prints such an argument prints the real path.

**Since then** `$PWD` is no special case. Any path in an argument or a variable that leads through a link into the working folder or a share gets its real name (`client/src/mpi/sharing/links.rs`).
