# A chain failed on shots that are numbered anew

**Found by** an independent test of the guide.

**Seen.** Two lines that each count their shots from 1 were accepted as files, and refused as outputs.

**Cause.** A value in two outputs was always taken for a gather that a kernel had spread.

**Fix.** Outputs pass if their job was split by the same key of shots, each has one shot, and no two neighbours have the same.

**Test.** `shots_that_are_numbered_anew_pass_down_a_chain_unless_its_kernel_merges_them`.

**Cost.** None.
