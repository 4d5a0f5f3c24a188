# `upgrade wait` on a node overlooked stages

**Found by** an independent test of the operator's tools.

**Seen.** It returned while a holder lacked its copy, so emptying the holders in turn lost the stage.

**Cause.** Nodes and users might not ask for a count, and the command took that for no stages.

**Fix.** They may ask. They are not told whose the stages are, or their names.

**Test.** `a_holder_that_is_away_has_lost_nothing_and_holds_up_only_the_other_holders`.

**Cost.** A user's `doctor` has every holder list its stages.
