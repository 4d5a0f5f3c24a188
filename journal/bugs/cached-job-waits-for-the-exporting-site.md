# A job whose chunks were all cached waited for the exporting site

**How it showed.** A survey was wholly in a site's cache, a job on it had begun there, and the exporting site was lost. The job stood still for the whole outage.

**Cause.** A cached chunk is used only once its own site has said that its digest is current, and that was asked just before a slot wanted the chunk.

**Fix.** A site's leader asks for all its cached chunks as soon as the job opens, 64 MiB at a time (`daemon/gateway/cache/ahead.rs`). A fetch and this pass share one
question for each chunk, so the exporting site hashes a chunk once for each site that has it cached. While that site is in reach, each use still asks whether
the file's stamp and its export's rules are unchanged, which reads nothing. Once it is lost, the prefetcher goes on with the confirmed chunks.

**What was not chosen.** Letting the prefetcher fetch a whole cached share at once takes three lines. But if the survey has been rewritten, each of those fetches
crosses the links at full priority and is held in the gateway's store, with no bound.

**What it costs.** A chunk that is cached at a site and computed elsewhere is now hashed for that site too.

**What remains.** A chunk that was not confirmed in time waits for its site, and so does the end of a job that verifies its input. A job on a named stage needs neither.

**Test.** `a_job_whose_chunks_are_cached_ends_without_the_exporting_site`.
