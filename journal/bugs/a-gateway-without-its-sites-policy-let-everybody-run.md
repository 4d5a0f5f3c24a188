# A gateway without its site's policy let everybody run

**Found by** reading. Gateways copy the policy from each other, so a new one whose partners were down could not tell "no policy" from "a policy that I have not seen".

| option | against |
| --- | --- |
| Stay closed until a partner has answered | closes every site with no policy whose second gateway is down, and misses a site's only gateway that has lost its home |
| Stay closed if another gateway has led before | closes sites with no policy too |
| Keep the policy in the log | it names commands, which a gateway must not take from another site |
| **Keep in the log only that the site has one** | a policy of which no scheduler has heard is not covered |

Only the last was built. The scheduler logs the fact from a leader's report, and repeats it in each directive. The gateway closes before it obeys the rest of that directive.

**A job that every site bars** was thought to hold up all its user's jobs. Queues go by needs, so those behind it are mostly barred too. What it did hold was its room, its priority over ranks and, if it was evicted, its place.
It now counts as stalled. A queued job that is barred is not started, and says why: otherwise a whole queue would be admitted by day, with no room reserved, and begin at once at night.

**Left.** A gateway that was down during an edit keeps the earlier policy until a partner is up. A job whose chunk is wider than its cap does not count as barred.

**Test.** `barred_jobs_hold_up_no_others_and_a_gateway_without_the_policy_lets_nobody_run` in `testing/system/tests/operator/policy.rs`.
