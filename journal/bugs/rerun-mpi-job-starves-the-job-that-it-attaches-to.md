# Ranks starved the job to which they had attached

**Found by** the outside test of the MPI jobs' folder.

**Seen** An MPI job was cancelled and started again. Its rank attached to the first one's job, which got no slot.

**Cause** A job could use only the nodes of the MPI job that had first submitted it.

**Fix** A rank's submission of an open job that has no running parent is logged, and makes the rank's MPI job its parent. Directives name the parent.

**Test** `ranks_lend_their_nodes_to_the_job_of_earlier_ranks_to_which_they_attach` in `testing/system/tests/mpi/slots.rs`.

**Cost** Format: a field in a directive. Replicas and gateways of an earlier build keep the first parent, so the bug stays until they are upgraded.
