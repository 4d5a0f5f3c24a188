# A path with `..` hid that its link was switched

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A kernel read `current/bin/../model`, and `current` was switched. `--incremental` exited 0 with the old model's outputs, and a running job with those of both.

**Cause** The trace kept only the resolved path, without the links before the `..`.

**Fix** Whenever the trace keeps another path than the program spelt, it notes the links on the way too.

**Test** `jobs/reads.rs`, `a_model_behind_a_link_is_watched_however_the_kernel_reaches_it`.

**Cost** Such a path is resolved once more at each use.
