# A quick and exact repeat turned the comparison off

**Found by** the third outside test of the core.

**Seen** A kernel cached its shots. One site's error messages were used although two sites agreed against it.

**Cause** A repeat that was far quicker counted as random even if it had the same bytes, and then only lengths were compared.

**Fix** The sites vote first. Only if there is no majority, and the outputs are of like length, is the witness taken to have been held up. So between just two sites, rubbish of the right length still passes beside such a kernel.

**Test** `a_quick_and_exact_repeat_leaves_the_vote_in_force`, in `crates/core/scheduler/src/scheduler/blame/outputs.rs`.

**Cost** None.
