# `mpirun --id` gave the old answer while the nodes were away

**Found by** an independent test of earlier leads.

**Seen.** An installed table had changed, and the command exited with 0 and the old output.

**Cause.** What no node could compare passed for unchanged.

**Fix.** The command attaches only on evidence, and otherwise exits with 3, as `run` does.

**Test.** `an_id_does_not_attach_while_no_node_can_confirm_what_its_ranks_read` in `mpi/files.rs`.

**Cost.** A repeated command needs a node. `gridspan wait` does not.
