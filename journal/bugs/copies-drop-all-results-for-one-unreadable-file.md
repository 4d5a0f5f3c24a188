# Copies dropped all results for one unreadable file

**Found by** the outside test of the clients.

**Seen.** With `--no-shared-folder`, a file of mode 0 failed the job, and none of the rank's files came back.

**Cause.** The node could not read it, and a copy is returned whole or not at all.

**Fix.** As for [a closed folder](copies-delete-the-files-of-a-folder-that-a-rank-closes.md).

**Test.** `what_a_rank_has_closed_to_its_owner_is_read_and_never_taken_for_removed` in `crates/mpi/gang/src/rank_launcher/folder/copies.rs`.

**Cost.** Such a file is saved anew at each checkpoint.
