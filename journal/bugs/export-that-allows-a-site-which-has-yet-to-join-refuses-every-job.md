# An export that allowed a future site refused every job

**Found by** an independent test of the stores.

**Seen.** A command with no `--sites` was refused, since the export's `sites` named one that was no member.

**Cause.** The rules narrow the job's sites, and the check for a misspelt site took them for the user's.

**Fix.** A site that only the rules name need not be a member.

**Test.** `an_export_may_allow_a_site_that_has_yet_to_join_but_a_user_may_not_ask_for_one`.

**Cost.** None.
