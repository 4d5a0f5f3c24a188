# A series mixed two states of a cropped model

**Found by** the outside test of the core.

**Seen** A cropped model was rewritten in place, with its time kept, while the second job of a series was queued. That job exited 0 with chunks of both states.

**Cause** A model that has been touched is read again, and its digest is compared with the log's. The client took no digest of a cropped model, so there was nothing to compare.

**Fix** A series' client takes the digest of every file. [A resumed job](resumed-job-mixes-two-states-of-a-cropped-model.md) had the same gap.

**Test** `jobs/incremental.rs`, `the_log_has_the_digest_of_a_cropped_model_before_any_site_has_read_it`.

**Cost** A cropped model is hashed twice where it lies, and not once, for each job of a series.
