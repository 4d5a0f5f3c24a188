# The same `stage` command was refused after the upgrade

**Found by** an independent test of the operator's tools.

**Seen.** It named "a different job".

**Cause.** A stage's job now allows untraced kernels, and that was compared.

**Fix.** What a stage allows is not compared, since no user chooses it.

**Test.** `a_stage_of_release_0_5_is_attached_to`.

**Cost.** None.
