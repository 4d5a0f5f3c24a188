# A restored gateway believes the old root

**Found by** an independent test of the operator's tools.

**Seen.** A gateway that was restored from before a change of root, while all others were down, let in a user whom the old key had invited. She then stayed.

**Cause.** Nothing on its disk says that the root has changed, and an admission did not say on which root's word it was made.

**Fix.** An admission names its root, and a new root's charter lists the keys of earlier ones' users that it keeps. All others are revoked as soon as their admission and that charter meet.

And a gateway that has heard no other since it started honours no root's invitation of a user. That stops whoever has only an old invitation. Its own invitations still serve.

**Still open.** A thief who has the old key itself can sign a certificate, or invite a gateway, and is believed until another gateway is heard. To believe only the keys that were known at the start would close that.
But a gateway that restarts while its peers are lost and replaced has the same disk and hears the same, and would then refuse their successors for good. It would also refuse its own replicas of release 0.3. That was designed and not built.

**Test.** `users_who_came_in_on_the_roots_word_are_named_and_leave_with_it_unless_they_are_kept`, and `a_gateway_that_has_started_alone_takes_no_user_on_the_roots_word_until_it_hears_another`.

**Cost.** At a site that is cut off and whose gateway has restarted, a user needs that gateway's invitation.

## Later: a gateway that has started alone doubts its root

The design that was put aside above is now built, with a way out for the case that spoke against it.

From its start until it hears a gateway whose key it already had, a gateway refuses every certificate that no such gateway has had a hand in, every stranger's charter, and every invitation of the root's. Its own members, users and invitations serve as before.
A gateway that knows no other has no doubt, so a founding and a first start after 0.3 are as they were.

If its peers are lost for good, its operator ends the doubt: by `gridspan up` with a secret, or by an order that the root signs, such as `dismiss`. Both reach the gateway with its own key, and whoever has that is the gateway anyway.

| not chosen | why |
| --- | --- |
| Tell a restored disk from one that was only restarted, by its files' inodes and birth times | A machine's snapshot keeps those. |
| Refuse only charters | The old key could still sign a user's certificate, or a ticket for a place that is listed and empty. |
| A confirmation in a file of the home, which the gateway's key alone cannot give | Every order at a lone gateway would need a step more, just when two sites are lost. |

**Left.** Two gateways that are both restored from before the change vouch for each other.

**Test.** `a_gateway_that_has_started_alone_believes_no_new_gateway_or_certificate_until_its_operator_does`. It restores nothing, since the gateway cannot tell.

**Cost.** While a gateway is alone after a start, no node joins it by the site's secret, and it does not talk to a gateway that joined while it was down. Its log and the refusal give the step.

Two older tests met that cost. `a_new_sites_gateways_that_meet_each_other_first_still_believe_the_old_sites` had one old gateway start alone and believe a site that was added while it was down, which is just what a thief would show it. It now starts two.
`a_secret_makes_nobody_through_a_place_that_an_invitation_has_filled` got its refusal for the new reason, so it too starts a second gateway, and still demands the old one.
