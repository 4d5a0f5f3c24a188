# A gather in staged files of one path at two sites was cut in two

**Found by** an independent test of the change that gave all inputs one check.

**Seen** A job on a stage of whole files ran the gather as two chunks.

**Cause** Keys were merged by path, as those of one file.

**Fix** They are merged only if the stage has divided its files.

**Test** `a_gather_is_not_cut_in_two_by_a_stage_of_two_sites_files_that_have_one_path` in `operator/stages.rs`.

**Cost** None.
