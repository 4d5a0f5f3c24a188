# One skipped chunk turned off the check for changed input

**Found by** the outside tests of jobs and of the site.

**Seen** A survey was rewritten in mid-job with its times kept. With one chunk skipped, the result was saved with shots of both versions.

**Cause** The digest of what kernels had read was compared with that of the whole input, so it was compared only if the result had every chunk.

**Fix** The scheduler tells the sites which chunks the result lacks. Each site that holds input hashes its own among them, and reports their digest.
The result is saved only if its digest and those add up to the verified one.

**Test** `site/cache.rs`, `a_job_that_skips_a_chunk_is_saved_only_if_the_others_are_of_one_survey`, and the unit test in `scheduler/verification.rs`.

**Cost** A job that verifies its input and skips chunks reads those once more, and ends a round of reports later. It waits for every site that holds input,
and for one with an older gateway until that is upgraded. Directives and reports have a new field each; the log is unchanged.
