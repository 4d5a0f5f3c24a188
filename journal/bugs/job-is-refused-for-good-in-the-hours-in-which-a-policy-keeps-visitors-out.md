# A policy's hours refused a job that could run later, and accepted one that never could

**Found by** an independent check of clients' records, as two bugs.

**Seen.** In the hours of a rule with `cores = 0` a job got exit 2. A barred user's job waited for ever if a later rule for everybody had hours.

**Cause.** An earlier fix asked whether any rule with hours names the user, and ignored that the first rule counts.

**Fix.** A gateway applies the rules in order at each time of the week at which one begins or ends, for each user and site that they name and for everybody else.

**Test.** `a_user_is_barred_for_good_only_if_no_minute_of_the_week_admits_her`, on 343 policies.

**Cost.** None.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `job-of-a-barred-user-waits-for-ever-if-others-may-run-at-night`: The job of a user whom a policy bars for good is accepted and waits for ever, if a later rule for everybody has hours.
