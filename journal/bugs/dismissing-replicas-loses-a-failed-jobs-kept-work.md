# Moving the replicas lost a failed job's kept work

**Found by** the outside test of the operator's tools.

**Seen:** Each replica was moved as the guide says, with no fault. Afterwards `fetch --partial` had none of the 23 chunks that were kept.

**Cause**, **Fix**, **Test** and **Cost** are those of [kept-work-is-lost-as-disks-are-replaced-slowly](kept-work-is-lost-as-disks-are-replaced-slowly.md).
