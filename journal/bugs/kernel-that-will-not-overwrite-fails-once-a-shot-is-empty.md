# A kernel that will not overwrite failed once a shot was empty

**Found by** the review of the cross-check.

**Seen** A sound job failed on a chunk that it had computed.

**Cause** A sample's output was dropped before its repeat, and so were the outputs of a host whose check failed.

**Fix** A sample is kept while another node repeats it. If the kernel has failed on every repeat, outputs that took the usual time on a host that has
computed rightly are kept. Outputs that are both quick and short are still computed again.

**Test** `a_kernel_that_skips_or_refuses_a_repeat_finishes_although_some_outputs_are_empty`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** None.
