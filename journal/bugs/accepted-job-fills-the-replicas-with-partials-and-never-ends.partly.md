# An accepted job filled the replicas with partials, and never ended

**Found by** the outside test of the core.

**Seen:** With room for 2.4 times its result, a job was accepted. Each replica took two partials that it could not combine, and `status` said "0.0 s left" for ever.

**Cause:** The check at submission allowed for one partial. A replica took partials into the room that it needed to combine them, and told nobody when it refused one.

**Fix:** A job without windows needs three times its result if two sites may share its chunks. A replica takes its partial only if a result still fits beside it, so what it holds can always be combined.
After three seconds of refusals it says so in its holdings. `status` then names the replica and the room, and another replica collects if it can.

**Still open:** partials that are not siblings cannot be combined, and a job may have more of them than fit. It then waits, with the reason, until room is freed.
How many there will be depends on how the sites share the chunks, so to refuse for the worst case would refuse jobs that finish. To take them only in order would leave most sites' work unsaved until the end.
To drop some would throw away saved work, perhaps for ever. None of the three was built. The script now has room for 3.3 times the result.

**Test:** `a_partial_that_the_replicas_have_no_room_for_waits_and_says_why` in `testing/system/tests/replicas.rs`, and `a_sum_is_refused_if_two_sites_partials_would_leave_no_room_to_combine_them` in `crates/core/scheduler/src/replica/tests/requests.rs`.

**Cost:** With room for two to three times its result, a job of several chunks is refused unless `--sites` names one site. No format changes.
