# `mkdir -p` or `mv` through a link made the model an output

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A kernel made a folder below `current`, a link, and read its model there. The link was switched. `--incremental` exited 0 with the old model's outputs, and a running job with those of both.

**Cause** A name counted as written as soon as a kernel tried to make it, and so did all below it. Only real folders were spared.

**Fix** A call that fails where the name exists marks no existing name as written.

**Test** `jobs/reads.rs`, `a_model_behind_a_link_is_watched_however_the_kernel_reaches_it`.

**Cost** None.
