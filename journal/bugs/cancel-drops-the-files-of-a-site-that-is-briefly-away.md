# A cancel dropped the ranks' files if a site was briefly away

**Seen.** One of a job's sites had been silent for 6 s when the job was cancelled. It ended at once without its ranks' files, although a running job would have waited 30 s for that site.

**Fix.** A cancelled job waits for `--outage-limit` too. The minute within which its ranks must stop begins again when all sites are back.

**Test.** `a_cancel_waits_for_a_site_that_is_away_and_then_saves_its_files` in `testing/system/tests/mpi/changes.rs`, and the last test of `scheduler/src/gang/tests.rs`.

**Cost.** Ranks within reach still stop at once, but their slots stay taken until the site is back or given up.
