# A bad chunk that hangs at one site

A job's only chunk failed at two sites and slept at the third, and the job never ended. A script among the known bugs showed it.
With no chunk timed, the scheduler saw the same as when two sites are broken and the chunk is long.

Nodes now [tell of kernels that do nothing](../failing-fast.md). A chunk that has failed at two sites, and has been idle for a minute wherever else it runs, is condemned with both causes named.
`an_only_chunk_that_fails_at_two_sites_and_does_nothing_at_the_third_is_condemned` shows it, and the test beside it in `blame.rs` still lets a chunk that computes take its time.
It costs one message in 4 s for each idle kernel. A kernel that loops for ever at the third site is still awaited.
