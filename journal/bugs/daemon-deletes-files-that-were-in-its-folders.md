# A daemon deleted files that were in the folder that it was given

**Found by** the outside test of the operator's commands.

**Seen** A node with `--data /local` emptied `/local/scratch`, where users had their only copies, and `--cache /large` overwrote `/large/index`.
By reading, a host's `jobs`, `software` and `folders`, a cache's `objects`, and a replica's `blob_store` and `partials` were cleared in the same way.

**Cause** A daemon took every name that it uses for its own.

**Fix** It claims each such entry with an empty file beside it, `.gridspan-owns-NAME`, and refuses to start if one that has no claim holds anything else than a daemon would have made (`daemon/src/claims.rs`).
One claim for the whole folder would not do: a disk's top that a cache had claimed would give a node the users' `scratch`. Refusing every folder that is not empty would refuse those of 0.3 and 0.4, and `lost+found`.
The forms of names are asked only where there is no claim, so a later release can keep anything there.

**Test** The two tests in `claims.rs`, and `a_daemon_refuses_a_folder_in_which_it_would_clear_what_it_did_not_make` in `operator/users.rs`.

**Cost** What somebody puts into an entry after it was claimed is still cleared. A node's and a replica's entries are closed to other accounts.
