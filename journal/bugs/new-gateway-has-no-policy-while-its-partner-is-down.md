# A new gateway had no policy while its partner was down

**Found by** an independent test of the stated limits.

**Seen.** A barred visitor's job ran at the site. So it did behind a gateway that had missed an edit.

**Cause.** Gateways copy the policy from each other, so one that is alone could not tell "no policy" from "a policy that I have not seen".

**Fix.** The log has the number and the digest of each site's last policy, and every directive repeats them. A gateway with an earlier and different one lets nobody run, not even the site's own users, whom that policy may bar. `site policy` and `doctor` compare the gateways.

| option | against |
| --- | --- |
| Stay closed until a partner has answered | closes every site with no policy whose second gateway is down, and misses a site's only gateway |
| Put the policy in the invitation | misses later edits |
| Keep its number in the membership | a gateway can lead before it has heard every record |
| Keep the policy in the log | it names commands, which a gateway must not take from another site |

**Test.** `a_gateway_that_has_missed_the_last_policy_lets_nobody_run`, in `testing/system/tests/operator/policy.rs`.

**Cost.** Such a site is idle until a partner is back or the file is edited. Each edit is one entry in the log. An edit of which no scheduler and no running gateway has heard cannot be known.
