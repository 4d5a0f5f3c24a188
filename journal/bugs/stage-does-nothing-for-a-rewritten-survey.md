# `stage` did nothing for a rewritten survey

**Found by** the outside test of data and caches.

**Seen** It exited 0 with "20 held, 0 fetched", and the whole survey crossed during the job.

**Cause** The cache lists chunks by path and range, and `stage` took them for held without asking whether they were current.

**Fix** It confirms each with the exporting site, as a job does, and fetches those that differ.

**Test** `site/cache.rs`, `a_survey_that_was_rewritten_is_staged_again`.

**Cost** Staging a survey that is held has its site hash it once, unless the export is immutable.
