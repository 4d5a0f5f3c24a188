# A node that joined again forgot what it hid

**Found by** the outside test of the operator's tools.

**Seen.** After `up` with a new secret, or `join --again`, kernels read a folder that the node's own `hidden` had listed.

**Cause.** The gateway's `[node]` table replaced the node's, and was saved before `up` looked at the earlier list.

**Fix.** The site's list is added to the host's own.

**Test.** `the_sites_settings_leave_hidden_what_a_host_hides` in `crates/runtime/identity/src/consortium.rs`.

**Cost.** A path that the site no longer hides must be taken out of each node's list by hand, as under `up` before.
