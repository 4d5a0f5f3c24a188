# A long-lived kernel's buffered result on standard output gave zeros

**Found by** an independent test of what kernels read.

**Seen.** A kernel still wrote its windows with `fwrite`, and the job exited with 0. And a kernel that printed its progress failed if its first shot was dead.

**Cause.** The libraries declared a chunk complete without flushing standard output. Text there was taken for a result even where the result is cells.

**Fix.** They flush first. Text can be a result only under plain `concat`, and the message then names `--allow-empty`.

**Test.** `a_result_that_waits_in_the_buffer_of_standard_output_fails_the_attempt` in `jobs/c_library.rs`, and `jobs/long_lived.rs`.

**Cost.** None.
