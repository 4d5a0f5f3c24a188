# A NaN went unreported if its site died during the save

**Found by** an independent test of the known limits.

**Seen.** The result had a NaN, and neither `run` nor `status` said so.

**Cause.** The warning came from the partials that replicas still held. The result had been made of tiles of one that was now lost.

**Fix.** The scheduler keeps the warning once anything has been combined. One that takes over just then cannot know of it.

**Test.** `a_nan_is_forgotten_with_its_partial_only_until_that_has_been_combined`.

**Cost.** None.

**What is left.** Its script held once, and showed the bug again on a busy machine.
