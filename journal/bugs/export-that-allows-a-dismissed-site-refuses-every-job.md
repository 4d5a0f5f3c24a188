# An export that allowed a dismissed site refused every job

**Found by** an independent test of the operator's tools.

**Seen.** Exit 2, for its stages too. `resume` was refused in the same way (`resume-is-refused-once-one-of-the-jobs-sites-is-dismissed`).

**Cause.** The dismissed site was taken for a misspelt one in `--sites`.

**Fix.** It is passed over if the job may run at another.

**Test.** `a_site_is_not_dismissed_with_a_stages_last_sound_copy`.

**Cost.** None.
