# Stores to a mapped file were lost when the job stopped

**Found by** the outside test of the clients.

**Seen.** One rank updated a file of the user's through a mapping, and another failed. The file came back half old and half new, and nothing said so.

**Cause.** A second after a stop, a node gave up all waiting requests. Among them were the pages that Linux wrote back as the killed rank died.

**Fix.** Those are given up only once none has come for 30 s. If any page cannot be written back, the job's log says so.

**Left.** After a cancel they get 30 s in all, since a job whose ranks take a minute to stop loses all of its files.
Stores that change only a few bytes of each cell are slow to write back in a job on several nodes, where each run of changed bytes is recorded by itself.
Runs cannot be joined by one node alone: another may be storing to the bytes between them.

**Test.** `stores_through_a_mapping_outlast_another_ranks_failure` in `testing/system/tests/mpi/unsynced.rs`. The limit after a cancel has no test.

**Cost.** A job that fails or is cancelled ends only when its pages have been written back, or up to a minute after that has stalled. A restart does not wait.
With five million separate stores, a failure or a cancel took two to three minutes, and the failure was reported as one of too many stretches.

**Since then** [many stores are joined](../joining-stores-through-a-mapping.md), so their number no longer matters. The 30 s after a cancel remain, for a mapping too large to write back in that time.
