# A thief of the root key stayed a user, unseen, after it was replaced

**Found by** the outside test of the operator's tools.

**Seen** The thief invited himself as an existing user. `doctor`, where the guide said to look, named nobody, and he fetched her result under the new root.

**Cause** A gateway's certificate outlasts the root, and nothing recorded that the gateway had had only the root's word.

**Fix** A gateway notes in its record each user's key that it certifies for the root's invitation, or in place of a certificate from the root or from an unlisted gateway. `doctor` and `init --new-root` name them. Such a certificate is not renewed if it is dated beyond every revocation, and a new root does not pin gateways that were never listed.

Naming them failed open: an operator who overlooked the warning left the thief in. So `init --new-root` is now refused until each is kept by name or abandoned, and the new charter
shuts out all but the kept keys, also those of which it has not heard. To revoke all without asking would have ended every job of every user from 0.3.

**Test** `operator/keys.rs`, `users_who_came_in_on_the_roots_word_are_named_and_leave_with_it_unless_they_are_kept`.

**Cost** Revocations go by name, so a user whom the thief has impersonated must be invited again. Nodes are not named, so the guide says to revoke all. Nor are users whom an earlier build admitted. Every user from 0.3 must be kept by name.
