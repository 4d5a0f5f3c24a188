# A kernel with a stopped helper never ended

**Found by** the third review of the cross-check.

**Seen** A kernel paused a helper while it waited 40 s for something else. It was ended and begun again for ever.

**Cause** One stopped process was enough for the whole kernel to count as stopped.

**Fix** Each of its processes must be stopped, lie under one that is, or have only such children. A node that has ended a kernel gives the job's next ones three times as long.

**Test** `a_kernel_may_keep_a_helper_stopped_while_it_waits_for_another`, in `crates/runtime/executor/tests/kernels.rs`.

**Later** `solver | cat` kept its slot for ever if only the solver was stopped. So a process that waits for a pipe now counts as waiting for the stopped one.
`a_kernel_that_stays_stopped_gives_up_its_slot_without_blame` runs such a pipeline.
