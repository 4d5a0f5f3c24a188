# An upgraded gateway hid empty outputs from an earlier scheduler

**Found by** the outside test of the core.

**Seen** In a rolling upgrade a site began to write nothing, and the job was done with 40 of 64 shots.

**Cause** Such a scheduler releases a whole site, and checks it only if its latest outputs are said to be empty. The new gateway said so only if all were.

**Fix** To such a scheduler it reports three empty outputs in a row, as the earlier gateway did.

**Test** `an_earlier_builds_scheduler_is_told_of_a_run_of_empty_outputs`, in `gateway/job/evidence.rs`.

**Cost** None. Until the replicas are upgraded, such a job fails, and one or two empty outputs in a row pass, as in the earlier build.
