# A job on a stage that was gone waited for ever

**Found by** a review of the known limits.

**Seen:** With every copy lost, `status` said `kept`, and readers waited until they were cancelled.

**Cause:** A reader could not tell a holder that was away from one that had nothing.

**Fix:** A chunk is lost once each holder has been dismissed, or has had all its gateways say for certain that they lack it. Readers and `wait` then fail, and `status` and `doctor` say so.

**Test:** `a_stage_is_whole_once_a_wait_ends_and_fails_its_readers_only_if_it_is_gone` in `testing/system/tests/operator/stages.rs`.

**Cost:** `status` of a stage asks its holders.
