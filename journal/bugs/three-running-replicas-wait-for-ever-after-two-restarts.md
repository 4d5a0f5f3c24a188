# Three running replicas waited for ever after two restarts

**Found by** the outside test of the core.

**Seen:** One replica of three came back with an empty disk, and a second was restarted before the first had its vote again. All three ran, and the consortium stayed stopped.

**Cause**, **Fix**, **Test** and **Cost** are those of [one-restart-stops-two-running-replicas-of-three](one-restart-stops-two-running-replicas-of-three.md).
