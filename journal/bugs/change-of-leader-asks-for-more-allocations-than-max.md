# A change of leader asked for more allocations than `max`

**Found by** an independent test of the guards.

**Seen.** Two were queued with `max = 1`.

**Cause.** The old leader's `submit` lived on, and `list` did not show its request yet.

**Fix.** Commands run under `timeout`, which ends them after a minute even if the gateway has died. A new leader waits that long, unless it is the site's first or only gateway and has not submitted lately. A deposed one submits no more.

**Test.** `no_nodes_are_asked_for_a_waiting_job_nor_at_once_by_a_new_leader`, in `testing/system/tests/operator/policy.rs`.

**Cost.** Up to a minute without new allocations after a change of leader. Gateways with allocations need coreutils' `timeout`.
