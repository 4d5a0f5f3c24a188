# One replica whose disk could not be read held up every job

**Found by** the outside test of the core.

**Seen:** One disk of three took writes, and failed its reads. A job of two seconds never ended, a site computed the same chunks again and again, and `doctor` exited 0.

**Cause:** A replica checks a partial by reading it back, and blamed any failure on the sender. The site then dropped its sound partial, and sent the next to the same replica.

**Fix:** The replica takes a checksum of the bytes as they come. If the file does not match that, its own disk is at fault: the site keeps the partial and tries the next replica. For 30 seconds the disk counts as sick, so the replica neither leads nor collects, and `status` and `doctor` name it.

**Test:** `a_replica_that_cannot_read_its_disk_is_named_and_holds_up_no_job` in `testing/system/tests/replicas.rs`.

**Cost:** One more CRC of each partial that a replica receives. A sick part has a new field; older builds call such a disk hung.
