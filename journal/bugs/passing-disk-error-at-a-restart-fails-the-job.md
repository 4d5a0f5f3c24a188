# A passing error of a node's disk failed an MPI job

**Found by** the outside test of the clients.

**Seen.** One `EIO` while a checkpoint was put back ended the job with exit 1.

**Cause.** Only a full disk counted as the node's own trouble.

**Fix.** `EIO` does too, while a node prepares its ranks, copies a checkpoint or returns their files. The job restarts without that node.

**Test.** `an_error_of_a_nodes_disk_costs_one_restart` in `testing/system/tests/mpi/restarts.rs`.

**Cost.** The node takes no work for a minute.
