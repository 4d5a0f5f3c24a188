# A kernel that skips finished shots lost its quick rows

**Found by** the third review of the cross-check.

**Seen** The job was done with 15 of 24 rows.

**Cause** A site with one node drops a quick output to compute it again, and took the empty repeat in its place. A later change let such a job pass its checks too, where it had hung.

**Fix** That change is undone. An empty repeat of a dropped, full output is used only once a check has shown that the kernel repeats its work.

**Left** The job [waits](kernel-that-skips-finished-shots-never-ends.partly.md) again. A site does not know what another has dropped, so it can still take such a chunk's empty output for right.

**Test** `an_empty_repeat_replaces_a_dropped_row_only_if_the_kernel_repeats_its_work`, in `crates/core/scheduler/src/gateway/job/evidence.rs`.

**Cost** Availability: short jobs of such kernels hang again. The simulator's test of those went with the change, and their script is back.
