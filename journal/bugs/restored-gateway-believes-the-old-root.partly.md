# A restored gateway believes the old root

**Found by** an independent test of the operator's tools.

**Seen.** A gateway that was restored from before a change of root, while all others were down, let in a user whom the old key had invited. She then stayed.

**Cause.** Nothing on its disk says that the root has changed, and an admission did not say on which root's word it was made.

**Fix.** An admission names its root, and a new root's charter lists the keys of earlier ones' users that it keeps. All others are revoked as soon as their admission and that charter meet.

**Still open.** Until it hears from another gateway, it serves her. Its disk and its network are then exactly those of a gateway that has merely restarted at a site that is cut off, which is promised to go on admitting members. To refuse only users' invitations would defeat the script and no thief, who can sign a certificate himself.

**Test.** `users_who_came_in_on_the_roots_word_are_named_and_leave_with_it_unless_they_are_kept`, in `testing/system/tests/operator/keys.rs`, has a gateway that admits a user before it has heard of the new root.

**Cost.** None.
