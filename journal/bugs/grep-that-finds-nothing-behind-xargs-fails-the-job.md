# A `grep` that found nothing behind `xargs` failed the job

**Found by** an independent test of the fixes to what kernels read.

**Seen** `xargs grep X | wc -l` failed a sound job.

**Cause** A wrapper was judged by its own name.

**Fix** It fails only if the program that it ran has.

**Test** `jobs/pipelines.rs`.

**Cost** None.
