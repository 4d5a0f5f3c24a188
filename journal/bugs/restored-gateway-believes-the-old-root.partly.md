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
