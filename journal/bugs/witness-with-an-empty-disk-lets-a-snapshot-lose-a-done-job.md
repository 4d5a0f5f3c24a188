# A witness with an empty disk let a snapshot lose a done job

**Found by** an independent test of [the witnesses of a start](../witnesses-of-a-start.md).

**Seen.** Of five replicas, one went back to a snapshot and another lost its disk. A done job vanished, although a third copy was sound.

**Cause.** The emptied replica remembered nothing, and its word still counted.

**Fix.** A replica that has lost its disk is no witness.

**Test.** `a_tie_breaker_that_has_lost_its_disk_is_no_witness`, in the consensus crate.

**Cost.** Such a start waits for other witnesses.
