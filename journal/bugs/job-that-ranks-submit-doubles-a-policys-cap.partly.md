# A job that ranks submitted doubled a policy's cap

**Found by** an independent test of the guards.

**Seen.** Under `cores = 4`, four ranks ran on one node and four chunks on another.

**Cause.** The ranks were left out of the count on every node, since they may be waiting for that job.

**Fix.** They are left out only on their own nodes. Elsewhere the chunks must fit beside them.

**Still open.** The chunks still run beside the ranks, and use more cores than the cap if the ranks fill only a part of their nodes, or the chunks need other nodes or several. Ranks that wait for their job look the same as ranks that go on, since MPI waits by spinning. To count both would stop the former for ever when they fill the cap.

**Test.** `a_job_that_ranks_submit_shares_their_part_of_a_cap_only_on_their_nodes`, in `crates/core/scheduler/src/gateway/node_table/tests.rs`.

**Cost.** Under a tight cap, such chunks share cores with ranks that go on working.
