# A holder that was down stopped every site's upgrade

**Found by** an independent test of the operator's tools.

**Seen.** `upgrade wait` failed everywhere, though all replicas were sound.

**Cause.** It waited for every copy of every stage.

**Fix.** A site that holds none of a stage can do it no harm. So there the command waits only for copies that are being made, and warns of the rest.

**Test.** `a_holder_that_is_away_has_lost_nothing_and_holds_up_only_the_other_holders`.

**Cost.** The stage's other holders still wait, since the command cannot tell whether their next step empties a disk.
