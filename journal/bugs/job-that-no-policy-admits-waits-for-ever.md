# A job that no policy admitted waited for ever

**Found by** reading the list of known limits.

**Seen.** The job was accepted, never ran, and kept its place in its user's queue.

**Cause.** Policies were looked at only once a job had reached the sites.

**Fix.** A submission is refused if every site that it allows is in reach, has its latest policy, and bars the user at all hours.
A job that was accepted before such a bar waits, since the bar may be lifted, but gives up its place and its room.

**Test.** `a_stage_passes_over_a_site_whose_policy_bars_its_user`. A site that opens at night still takes a job, in `a_stage_is_made_by_day_at_a_holder_that_opens_at_night`.

**Cost.** A job can no longer be submitted ahead of a change of policy.
