# A lone quick site's rubbish was released by a timeout

**Found by** the review of the cross-check.

**Seen** Of two sites, one wrote only a header after 0.2 s, and the other needed 45 s for a shot. The job was done with 0 of 8 rows.

**Cause** Only time was used to tell a slow site from one that hangs, and it cannot.

**Fix** Nodes report whether a job's kernels use the processor, and a site that computes is awaited for any time. One that does not is given up after
30 or 60 s, or after ten minutes if the quick outputs came with text on standard error (`patience.rs`). A sound kernel that only waits for longer than
that still cannot be told from one that hangs, so a broken site can still win against it.

**Test** `a_site_that_computes_is_awaited_for_any_time`, in `testing/simulator/src/slots/cross_check.rs`.
`a_kernel_that_computes_is_told_from_one_that_waits`, in `crates/runtime/executor/tests/kernels.rs`.

**Cost** Availability: a job whose only other site spins for ever waits for the kernel's `--timeout`, and says so in `status`. If that site hangs and
the kernel writes to standard error, the job waits ten minutes, and no longer 30 s. Format: a node's report of its memory and a site's findings have
further fields, which an earlier build ignores.
