# A power cut after `up` kept a deleted export open

**Found by** an independent test of power cuts.

**Seen.** `exports` was deleted from the consortium's file, `up` exited with 0, and a visitor still read the export.

**Cause.** The list of the settings that came from the secret was not synced, and an empty or unreadable one passed for none.

**Fix.** It is replaced durably, and names both the old and the new settings while those change. If it is empty or unreadable, `up` with a secret stops and says what to do.

**Test.** `a_line_that_is_deleted_from_the_file_goes_back_to_its_default`, in `testing/system/tests/operator/setup.rs`, has the empty list. The sync was checked with the script, on ext4.

**Cost.** Four syncs in an `up` that changes the list.
