# The test of signals took a disturbed run for a failure

**Found by** `no_signal_makes_a_traced_kernel_miss_a_file_unnoticed`, which failed in 5 of 32 runs.

**Seen** The kernel's own timer interrupted its call to stop that timer, and it exited with an error.

**Cause** The test was wrong. A node drops a run that tracing has disturbed, also one that fails, and runs the kernel again without tracing. The test allowed for a wrong answer in such a run, but not for a failure.

**Fix** The test demands the right answer, or that the disturbance was noticed. A failure that goes unnoticed still fails it.

**Test** The same.

**Cost** None.
