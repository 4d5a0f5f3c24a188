# A path joined to an option was not checked

**Found by** the outside test of data and reuse.

**Seen** With `-v/mnt/velocity` an edit of the file went unnoticed.

**Cause** A node guessed what a kernel uses from the words of its command, and took only those that begin with a slash.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). Such a word also marks the file as data.

**Test** `whatever_changes_under_a_job_fails_it_unless_its_own_kernels_write_it` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
