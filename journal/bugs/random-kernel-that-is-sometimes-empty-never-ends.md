# A random kernel that is sometimes empty never ended

**Found by** the review of the cross-check.

**Seen** Every host was set aside, and the job waited for ever.

**Cause** One empty answer to a check convicted a host.

**Fix** A check whose output is cut short is made again: up to 16 times if that is quick or the kernel is known to vary, and otherwise three times.

**Test** `a_random_kernel_that_mostly_ends_at_once_finishes`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Speed: a broken host is set aside later. Such a kernel cannot be told from a host that fails now and then, so some of its empty outputs are
drawn again, which the guide says.
