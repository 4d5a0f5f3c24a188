# `stage` succeeded although its holders' syncs had failed

**Found by** an independent test of disks that fail.

**Seen** After a reboot each holder had about 12 chunks of 60.

**Cause** An output was entered before it was synced, so the retry found it and synced nothing.

**Fix** It is entered only after its bytes, its name and its record are synced. A log whose sync has failed is written afresh.

**Test** `an_output_that_could_not_be_logged_is_not_found`, in `crates/runtime/daemon/src/cache/disk/tests.rs`.

**Cost** One disk syncs its kept outputs' records one at a time. Not measured.
