# `resume` overlooked a change of the environment that was sent

**Found by** the outside test of data and reuse.

**Seen** A module was mended in a virtual environment that had been sent unasked. `resume` ran the old one.

**Cause** The job's own files were listed before the environment was found.

**Fix** They are listed afterwards.

**Test** `the_names_that_kernels_see_and_an_environment_that_was_sent_unasked_are_part_of_the_work` in `testing/system/tests/jobs/reads.rs`.

**Cost** `resume` packs that environment again, to compare it.
