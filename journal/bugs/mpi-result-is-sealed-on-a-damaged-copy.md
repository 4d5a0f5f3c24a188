# An MPI result was sealed on a damaged copy

**Found by** the outside test of the known issues.

**Seen:** A replica restarted with one bad byte while another site was still storing its files. The job was reported done, and its files went with one site.

**Cause:** The replica vouched for a copy that it had found at its start, and not yet read. Two more places made the same mistake: a result that was found damaged before its job ended went on counting, and the tiles of a result that were written early were never read back.

**Fix:** Such a copy is unverified in the [roll call](mpi-result-is-saved-on-a-replica-that-is-being-dismissed.md), and is read first if a seal waits for it. A damaged result is made again. A result's early tiles are checked against their checksums before it is saved.

**Test:** `a_seal_does_not_count_a_copy_that_has_not_been_read_since_a_restart` in `crates/core/scheduler/src/replica/tests/copies.rs`; `a_result_that_is_found_damaged_before_its_job_ends_stops_counting_and_is_made_again` in the reducer's tests; `a_tile_that_has_changed_on_the_disk_is_not_saved` in `crates/runtime/storage/tests/partials.rs`.

**Cost:** A large sparse result is read once more at the end of its job, on several threads.
