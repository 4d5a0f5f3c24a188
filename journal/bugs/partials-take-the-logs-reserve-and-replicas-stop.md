# Partials took the log's reserve, and replicas stopped

**Found by** the outside test of the core.

**Seen:** Four jobs that each fitted ran at once. The disks filled to the last byte, and replicas stopped with "cannot write the log".

**Cause:** Each transfer looked at the free space as it began, and so counted on room that others were about to take. A combine, a preview of a `concat` and the sum of traces did not look at all.

**Fix:** Every writer of bulk data on a replica holds a claim on one `Room`, which takes from the free space whatever has been promised and is not yet written. A writer that does not know its length raises its claim before each write.

**Test:** `room_that_is_promised_to_one_writer_is_refused_to_the_next` and `neither_a_combine_nor_a_preview_takes_the_logs_reserve` in `crates/runtime/storage/tests`.

**Cost:** A `statvfs`, and an `fstat` for each open claim, when a claim grows. A job on a nearly full disk that used to combine its partials in the reserve now waits. No format changes.
