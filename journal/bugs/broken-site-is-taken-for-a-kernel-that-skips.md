# A broken site was taken for a kernel that skips repeats

**Found by** the second review of the cross-check.

**Seen** Every other shot was rightly empty, one site's program went in mid-job, and the job was done with 14 of 24 rows.

**Cause** The check that is to show whether a kernel skips repeats met the fault. From then on every empty answer vouched for its host.

**Fix** An empty answer to that check proves nothing by itself. The kernel is taken to skip only once the same host has given an ordinary output that began
later, which a host that stays broken never does. A host that is out for all of that check, recovers, and then breaks for good can still mislead its site.

**Test** `a_kernel_is_taken_to_skip_repeats_only_if_the_host_computes_afterwards`, in `crates/core/scheduler/src/gateway/job/evidence.rs`.

**Cost** Availability: more short jobs [of a kernel that does skip](kernel-that-skips-finished-shots-never-ends.partly.md) wait for a cancel and a resume.
