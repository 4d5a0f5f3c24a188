# Kernels and ranks saw more than the site had listed

**Found by** the reviews of the security fixes.

| seen | cause | fix | cost |
| --- | --- | --- | --- |
| A barred user read a closed survey in the gateway's cache, on a disk that nodes list as `writable` | only exports were searched for daemons' folders | [a daemon refuses such settings](../landlock-over-the-namespaces.md#folders-above-a-home), and all listed folders are searched | a cache that lies deep in a folder which only some node's own settings list is still missed |
| A kernel wrote a `pyvenv.cfg`, and the next was shown a private Python | the file was believed if it named something like a Python | one in a `writable` folder names nothing | the site lists that environment's base in `readable` |
| Without namespaces, a barred user listed a closed export within an open one | Landlock's right to list holds for all below | a folder that encloses a hidden one gets no such right | on such nodes its top cannot be listed |
| An `--in-place` rank read a colleague's folder behind 20,000 other files | the search gave up in silence | it searches all, and refuses over a million entries | a large folder's job starts later. A rename during the search still escapes it |
| An `--in-place` rank could not write in its user's folder within a colleague's | all below a read-only folder was read-only | the user's own folders are given back | |

**Tests** `a_kernel_in_a_writable_folder_changes_neither…` in `operator/users.rs`, `a_hidden_folder_cannot_be_listed` in `executor/tests/kernels.rs`, and those in `daemon/src/private.rs` and `rank_launcher/colleagues.rs`.
