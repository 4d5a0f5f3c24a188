# Write-protected paths stopped a delivery

**Found by** the outside test of the shared folder.

**Seen.** For an ordinary account, a protected folder or a read-only log made every delivery fail half way, with a moved input in neither place.

**Cause.** Folders were never opened, a log's copy got the read-only mode, and removals came first.

**Fix.** The user's own protected folders are opened and closed again, also over a kill. A log's copy stays writable until the end. A probe finds any folder that cannot be written before anything changes. See [the rule of a delivery](edit-during-delivery-is-overwritten.md).

**Test.** `commit/tests/interrupted.rs` in the client, and `a_delivery_that_cannot_be_finished_is_not_begun` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** A synced record for each protected folder.
