# A model that a kernel linked from a named folder was stale

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A kernel ran `ln -s current/model fort.10` and read that. `current` was switched. `--incremental` exited 0 with the old model's outputs, and a running job with those of both.

**Cause** For a path that starts in the kernel's own folder, only its end was noted.

**Fix** The host's links on the way are noted too.

**Test** `jobs/reads.rs`, `a_model_behind_a_link_is_watched_however_the_kernel_reaches_it`.

**Cost** Such a path is resolved once more at each use.
