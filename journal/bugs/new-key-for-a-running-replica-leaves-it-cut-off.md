# A new key left a running replica cut off

**Found by** the outside test of the operator's tools.

**Seen** `invite`, `join --again` and `up` exited 0, and the replica never voted again.

**Cause** The old process ran on with the certificate that had been replaced.

**Fix** `join --again` stops the daemon that `up` started in that home. A gateway or a replica that something else has started ends when its home has another key.

**Test** `operator/keys.rs`, `a_running_replica_takes_up_its_new_key`.

**Cost** Those daemons read their key's file every 2 s.
