# Three different outputs passed for a random kernel

**Found by** the third outside test of the core.

**Seen** Two sites of three printed an error with their own names. The job was done with 0 of 24 shots.

**Cause** Outputs that all differed were taken to depend on the site, and their median length for the right one.

**Fix** That holds only if most of them resemble the witness's in length, and the rest are shorter. Otherwise there is no majority.

**Test** `errors_that_name_their_sites_do_not_pass_for_outputs_that_do`, in `crates/core/scheduler/src/scheduler/blame/outputs.rs`.

**Cost** Availability: a job fails if its outputs' lengths differ much from site to site, and a site is far quicker or has another build.
