# An interrupted `up` of a first replica left no scheduler

**Found by** the outside test of the operator's tools.

**Seen:** `up` was killed just after the gateway had admitted the replica. Given again, it said that the invitation had been used. With a new one the replica did not found its log, and the other two waited for ever.

**Cause:** The replica saved its key only after the gateway had spent the invitation, and a second joining never founds a log.

**Fix:** A replica saves its key before it applies, and the gateway notes which key it admits. It certifies that same key again, as the same joining. Any other key is refused as before.

**Test:** `a_first_replica_founds_the_log_on_a_disk_of_its_own_and_after_an_interrupted_joining` in `testing/system/tests/operator/setup.rs`.

**Cost:** A gateway's home has one more small file for each replica that it has admitted. Only that gateway can repeat the admission.
