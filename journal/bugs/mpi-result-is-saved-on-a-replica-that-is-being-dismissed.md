# An MPI result counted a replica that was being dismissed

**Found by** the outside test of the operator's tools.

**Seen:** An MPI job ended while `dismiss` waited. Its files were on one voter and on the replica that was leaving, and went with one site.

**Cause:** Gateways stored files on a majority of the charter's list, and the scheduler sealed them on the gateways' word unless a replica had restarted meanwhile.

**Fix:** There is one rule, `copies::is_saved`: a majority of all the voters, at two sites. The leader holds back every seal until the replicas have answered a roll call of its blobs by that rule. A copy counts only if the present process has verified it, and answers from before a restart or a change of voters are void. Replicas copy at once what a seal waits for. Gateways store on the voters, which the scheduler's directives now name. A replica of an older build cannot be asked, and during an upgrade the gateway's word stands for it.

**Test:** `a_seal_does_not_count_a_replica_that_has_lost_its_vote` in `crates/core/scheduler/src/replica/tests/copies.rs`.

**Cost:** Each checkpoint and result is sealed one round trip to a majority later. Directives have a new field.
