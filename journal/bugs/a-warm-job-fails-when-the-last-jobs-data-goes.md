# A warm job failed when the last job's data went

**Found by** the review of the tracing of reads.

**Seen** Monday's shots were removed while a warm kernel worked on Tuesday's, and Tuesday's job failed.

**Cause** A warm kernel may remember anything that it has read, so all of that counted as the new job's input.

**Fix** It still does. But if something changes that the kernel has used only in earlier jobs, the kernel is replaced and its chunk runs again. The job fails only if the new kernel uses it too.

**Test** `jobs/reads.rs`, `what_a_warm_kernel_has_read_only_in_its_last_job_may_go`.

**Cost** One chunk for each such kernel. The job's work is still not reused once that data is gone.
