# Disks that were replaced one at a time lost a done result

**Found by** the outside test of the core.

**Seen:** Each replica in turn came back with an old or empty disk, and the next went only once all voted and `doctor` exited 0. No replica had the result afterwards.

**Cause**, **Fix**, **Test** and **Cost** are those of [replicas-restored-one-at-a-time-lose-a-result](replicas-restored-one-at-a-time-lose-a-result.md).
