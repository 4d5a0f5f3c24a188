# A new root stranded the users from 0.3

**Found by** the outside test of the operator's tools.

**Seen** A user who had run no command between the upgrade and the new root was refused from then on.

**Cause** Under 0.3 the root signed users' certificates itself, and their keys are recorded nowhere. To go on believing those would be to believe whatever the old key signs.

**Fix** Gateways note who of those has renewed. `init --new-root` refuses while any has not, and names them. `--abandon-members` goes on, since after a theft one cannot wait.

**Test** `operator/keys.rs`, `a_new_root_waits_for_the_users_of_0_3_or_names_those_whom_it_abandons`.

**Cost** One more option. A replica that renewed under an earlier build of 0.4 is named until `gridspan renew` is run in its home.
