# A stage stayed barred once a folder of its survey had gone

**Found by** an independent test of the operator's tools.

**Seen.** One folder of a staged survey was archived. A user was then barred and let in again, and never got her stage back.

**Cause.** A folder that has gone loosens nothing, and stood for the sum of all the rules that were last heard.

**Fix.** The log has each limit with the folder that set it, and only that folder's own outlast it. A copy of the folder that has the same `users` takes its place.

**Test.** `loosened_rules_open_a_stage_whose_folders_have_gone_and_change_no_jobs_identity`.

**Cost.** One entry in the log when a kept job's limits are first heard.
