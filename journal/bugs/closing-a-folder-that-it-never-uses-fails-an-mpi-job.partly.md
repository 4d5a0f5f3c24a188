# Closing a folder that it never used failed an MPI job

**Found by** an independent test of the guards' fixes, which had brought it.

**Seen.** A new folder with a `users` rule, within an export, ended an `--in-place` job for good.

**Cause.** Any new cover stopped the ranks, and that counts as a lost node.

**Fix.** Ranks are stopped only for an export that their node lists. The halt says why, and does not count against `--max-restarts`.

**Still open.** Closing a listed export still restarts each barred user's MPI job on those nodes, and fails one that is allowed no restart. To spare such a job would let any user keep an export by allowing no restarts. A cover that is mounted later would leave the rank its open folders, and a trace cannot prove that it has none, since a program can change a path after the node has read it.

**Test.** `a_new_closed_folder_stops_no_rank_and_rules_in_a_writable_one_close_nothing`, in `testing/system/tests/site/covers.rs`, and `a_closed_export_spends_no_restart`.

**Cost.** Running ranks keep a closed folder that their node does not list.
