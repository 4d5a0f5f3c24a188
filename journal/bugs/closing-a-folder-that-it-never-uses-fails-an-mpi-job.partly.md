# Closing a folder that it never used failed an MPI job

**Found by** an independent test of the guards' fixes, which had brought it.

**Seen.** A new folder with a `users` rule, within an export, ended an `--in-place` job for good.

**Cause.** Any new cover stopped the ranks, and that counts as a lost node.

**Fix.** Ranks are stopped only for an export that their node lists.

**Still open.** Closing a listed export still spends a restart of each barred user's MPI job on those nodes, and fails one that has none. To spare such a job would let any user keep an export by allowing no restarts.

**Test.** `a_new_closed_folder_stops_no_rank_and_rules_in_a_writable_one_close_nothing`, in `testing/system/tests/site/covers.rs`.

**Cost.** Running ranks keep a closed folder that their node does not list.
