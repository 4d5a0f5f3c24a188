# A job that turned untraced saw two orders of a folder's names

**Found by** reading the fix that sorts names.

**Seen.** Tracing disturbed the second of three chunks. The first had got a broadcast folder's names sorted, and the others got them in the disk's order, with exit 0.

**Cause.** Only traced kernels were given sorted names, since a signal can cut such a listing short, and only the trace noticed that.

**Fix.** If a traced attempt has listed a folder, the untraced ones get sorted names too, and one of them fails if a signal may have cut a listing (`executor/src/tracing_mode.rs`).
Unless sorted names have gone into some work, that failure ends the sorting: a first version failed kernels that list while a timer runs.
With no listing, none is sorted, and a traced attempt that ends later and has listed one is made again. Python's search for modules does not count as a listing, so its timers cost nothing.
Ranks, and kernels that are untraced before any has listed a folder on their host, still get their disk's order.

**Test.** `a_job_that_turns_untraced_keeps_the_order_of_a_folders_names` in `jobs/versions.rs`.

**Cost.** Such a kernel can lose an attempt to a signal.
