# Choked links left no scheduler

**How it showed.** When every link fell to 1 Mb/s in mid-reduce, the replicas had no leader for ten seconds or more.

**Cause and fix.** A full buffer outlasted Raft's patience, which now [allows for the queue](../a-queue-that-the-receiver-sees.md). That page has the cost too.

**Tests.** `busy_links_that_keep_falling_to_1_mbit_cost_no_election_and_no_neighbour` and `links_choked_in_mid_reduce_cost_only_time`.
