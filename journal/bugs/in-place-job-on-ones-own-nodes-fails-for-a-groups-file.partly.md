# An in-place job on one's own nodes failed for a group's file

**Found by** an independent test of MPI jobs.

**Seen.** On nodes under the user's own account, `--in-place` refused her folder for a colleague's file that their group may read.

**Cause.** A mark of the nodes' account proves only everybody's rights, since any user's rank could have made it.

**Fix.** A file in a folder that only the nodes' account may write was put there by that account, and counts as its own.

**What is left.** In a folder that the group may write, such a file is still refused. The node sees the same whether its own account made the mark, or a visitor's rank did before the colleague left her file there.

**Test.** `the_nodes_own_account_may_read_a_colleagues_file_that_only_it_can_have_put_there`.

**Cost.** None.
