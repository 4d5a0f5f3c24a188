# A job failed before the one site that has a file had tried its chunk

**Found by** `test_an_unsaved_step_does_not_mix_sites_that_differ_in_its_chunks_own_tables`, in 3 of 20 runs on a busy machine.

**Seen.** The job failed with "is missing there, and north has it", although north could have run the chunk.

**Cause.** By reading: a chunk that fails on three nodes of two sites which have computed others is condemned at once. That also counted attempts which were refused for their sites' files.

**Fix.** A site says why it has given a chunk up. Only a kernel's own failure counts towards that rule, so every other site tries first.

**Test.** `sites_that_lack_a_chunks_file_do_not_condemn_it_before_a_third_has_tried`.

**Cost.** None.
