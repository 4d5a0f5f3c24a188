# A restart after a full disk brought back an earlier policy

**Found by** an independent test of clients' records.

**Seen.** An edit that one gateway could not record replaced a later one on every gateway when that one restarted. `edit-at-a-stopped-gateway-undoes-a-later-policy` showed it with no fault.

**Cause.** An edit was dated by when the daemon first saw it.

**Fix.** One that is found at the start is dated by the file's last change.

**Test.** `an_edit_that_was_never_recorded_does_not_overtake_a_later_one_at_a_restart`, in `crates/runtime/daemon/src/gateway/site/policy_file.rs`.

**Cost.** An edit on a stopped gateway loses to a later one elsewhere. It is kept as `policy.toml.replaced`.
