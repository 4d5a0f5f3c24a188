# A model in a writable folder was taken for an output

**Found by** the outside test of the known issues.

**Seen** The user replaced a model while the first shots ran. The job exited 0 with a mix.

**Cause** A writable file that changed early was taken for the kernels' own output.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). A file is an output only if one of the job's kernels has opened it for writing, and all nodes are asked before a change fails the job. Outputs of the old file that have not counted yet are computed again.

**Test** `whatever_changes_under_a_job_fails_it_unless_its_own_kernels_write_it` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
