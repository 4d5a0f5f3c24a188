# `--local` asked only one holder of a stage

**Found by** an independent test of chains.

**Seen** Exit code 3, while the other holder had every chunk.

**Cause** Each try chose the same holder.

**Fix** Each try asks all of them.

**Test** `a_holder_that_loses_its_disks_gets_a_stage_back_from_another`, in `testing/system/tests/jobs/chains/stages.rs`.

**Cost** None.
