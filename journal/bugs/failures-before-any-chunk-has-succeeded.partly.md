# Failures before any chunk has succeeded

Three open bugs share a cause: until a chunk succeeds there is no timing, and no site is known to be sound. None is fixed here.

**`bad-chunk-that-hangs-at-one-site-never-ends`.** A job's only chunk fails at two sites, and runs on at the third. The scheduler sees exactly the same
if the two sites are broken and the chunk is long, and that job must succeed. So no deadline can be right. On the third site alone the program would hang too.
`status` names the failures and `--chunk-timeout`, which is the user's word on how long a chunk may take.

**`mended-sites-are-not-tried-while-another-hangs`** was found while reading that code, and is Gridspan's own fault. The sites that failed are never asked again,
since another is still trying. They should get a chunk now and then. With one chunk, `judge_failures` takes it from them. With many,
`trial_for_sites_set_aside` waits until no other site has slots, and the hanging site has some.

**`first-node-that-is-bad-fails-the-job`.** The kernel fails on the only node, and a sound one joins 5 s later. Nothing announces that node. Waiting for it would make
every mistake on a one-node consortium take 30 s to show, where `so_does_one_that_fails_on_the_only_node` allows 6. An outage at all sites fails the job and keeps its work, and this is one.
