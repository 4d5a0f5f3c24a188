# A leader whose disk had failed went on leading

**Found by** the outside test of the operator's tools.

**Seen.** The file system under a leading gateway shut down. Its site computed nothing of a job with a model, although it had a healthy gateway, and `doctor` found nothing wrong.

**Cause.** A probe that failed counted as quick.

**Fix.** A disk whose probes fail for 3 s with an error of the device or the file system counts as hung, on a gateway, a replica or a node. A full disk does not.

**Test.** `a_disk_that_has_failed_is_sick_and_a_full_one_is_not` in `crates/runtime/daemon/src/vitals.rs`.

**Cost.** None.
