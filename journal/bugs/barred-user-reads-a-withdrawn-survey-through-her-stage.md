# A barred user read a withdrawn survey through a stage

**Found by** an independent test of the guards.

**Seen.** After `users` had barred him and `keep = false` had withdrawn the survey, new jobs and `--local` still read his stage, and both holders kept it.

**Cause.** A kept job remembered only its export's list of sites, as it was then.

**Fix.** [The rules are asked for again, and the log has the last answer](../rules-of-kept-outputs.md).

**Test.** `kept_bytes_obey_their_exports_present_rules_also_once_it_is_out_of_reach` and `a_withdrawal_reaches_stages_caches_and_jobs_that_have_been_accepted`.

**Cost.** Two round trips before a site's first read of kept outputs, and again every 5 s. A reader of a removed job fails within 5 s, where it could go on for 20.
