# An operator's `cache --clear` dropped a stage's last copy

**Found by** an independent test of caches.

**Seen** It exited with 0, and the snapshot was gone.

**Cause** The operator's filter took kept outputs too.

**Fix** Clearing spares them. They go when their job is removed, which `gridspan queue remove` lets an operator do.

**Test** `neither_a_second_offer_nor_clearing_the_copies_drops_a_kept_output`, in `crates/runtime/daemon/src/cache/disk/tests.rs`.

**Cost** The command frees less room.
