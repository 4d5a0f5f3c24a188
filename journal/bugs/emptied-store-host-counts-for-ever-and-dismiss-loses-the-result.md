# A store host that had been emptied counted for ever

**Found by** an independent test of the stores.

**Seen:** A running store host's files were deleted, as by a purge. No scrub noticed, another site's `dismiss` counted on them, and the loss of the third site lost the result.

**Cause:** The scrub walked the files that it found. It also reported each piece only once, even if that had since been read again and found sound.

**Fix:** A store host remembers what it has vouched for, and its scrub walks that. It reports a bad piece until its log host has judged it damaged. When an operator asks, the log host first has every store host say whether its files are all there.

**Test:** `a_store_host_that_has_been_emptied_does_not_pass_for_a_copy` in `testing/system/tests/site/stores/operators.rs`.

**Cost:** A store host keeps its labels in memory, as its log host does. Each question of an operator lists one folder on each store host.
