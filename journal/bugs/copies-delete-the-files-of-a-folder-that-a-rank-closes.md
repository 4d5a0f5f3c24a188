# Copies deleted the files of a folder that a rank had closed

**Found by** the outside test of the clients.

**Seen.** With `--no-shared-folder` and nodes of an ordinary account, `chmod 644 *` in a rank deleted the files in the user's subfolders, with exit code 0.

**Cause.** The node took every name that it could not look at for removed.

**Fix.** Only a name that is missing counts so. While it returns a copy, the node opens up what the rank has closed to its owner, and then puts the modes back.

**Test.** `what_a_rank_has_closed_to_its_owner_is_read_and_never_taken_for_removed` in `crates/mpi/gang/src/rank_launcher/folder/copies.rs`.

**Cost.** During a checkpoint, another process of the rank may see the opened modes.
