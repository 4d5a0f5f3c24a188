# Software's relocations exhausted a node's memory

**Found by** the outside test of security.

**Seen.** A list that named one file 60 times doubled that file at each line, in the node's memory.

**Cause.** Nothing bounded how often a file was rewritten, or how much it grew.

**Fix.** A file is rewritten eight times at most, and all files together grow by 256 MiB at most, which is checked before the
memory is taken. At first the refusal [stalled the job](refused-relocations-stall-the-job-for-ever.md).

**Test.** `a_list_that_would_make_a_file_grow_without_bound_is_refused` in `crates/runtime/software/src/relocation.rs`.

**Cost.** None.
