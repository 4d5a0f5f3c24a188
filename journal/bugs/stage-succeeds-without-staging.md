# `stage` succeeded without staging anything

**Found by** `a_staged_survey_does_not_cross_for_its_job_and_staging_outlasts_a_leader`. It failed a whole run, whose message was not kept, and then 1 of 24 runs with daemons paused for up to 300 ms.
That time `stage` exited with 0 after a change of leader, and printed 0 chunks held, 0 fetched, 0 to follow and 0 without room.

**Cause** A leader reports its nodes as they are now, and their cores as of its last review. So for up to a round a new leader has nodes and no cores.
Staging chose its sites by nodes and their shares by cores. With no cores anywhere, no chunk was anybody's. This is by reading: the unit test below builds that state, and the reports of the failed run were not logged.

**Fix** A site that takes part has at least the share of one slot. Among several sites, one that is caught in that moment gets too little, as does one whose nodes have yet to join. That costs its job only time.
Reporting the cores as they are now would close the window, but a leader with half its nodes gives the wrong share just the same.

**A wrong guess** was that the new leader's cache hosts had not listed their room within the second that they get. That would have exited with 5.

**Test** `every_chunk_is_accounted_for_even_if_no_site_has_counted_its_slots` in `scheduler/src/cache/staging.rs`.

## A cleared cache filled itself again

Found by reading the test of warming. A user hears of a job's end before its sites do. `cache --clear` in between dropped the surveys that waited to be warmed, but not that of the job which the site still took for open.
Now it drops both. The test is `a_cache_stays_empty_if_it_is_cleared_before_the_site_hears_of_a_jobs_end`.
