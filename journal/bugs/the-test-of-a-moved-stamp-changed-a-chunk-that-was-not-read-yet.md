# The test of a moved stamp could change only chunks that had not been read

**Found by** running the suites at a load of 230.

**Seen** `an_input_whose_stamp_moves_is_hashed…` demanded a failure, and the job was done. Its digest was that of the new state in all 300 chunks.

**Cause** The test changed chunk 0 once any kernel had begun. Another chunk can be first, and then the job rightly reads one state.

**Fix** The test changes the chunk of a kernel that has begun. Its demands are as they were.

**Test** `site/exports.rs`.

**Cost** None.
