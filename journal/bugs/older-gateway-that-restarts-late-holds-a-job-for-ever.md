# An older gateway that restarted late held a job for ever

**Found by** the third outside test of the operator's tools.

**Seen** A job stood at "48 of 48 chunks computed, 46 saved" after a gateway of the previous release had restarted.

**Cause** Such a gateway keeps the outputs that it finds on its nodes, and releases them once it has timed one itself. It had no chunk left, and only the earlier scheduler gave it one for that.

**Fix** The scheduler asks it to compute the reference's chunk.

**Test** `upgrade`, `an_older_gateway_hands_over_the_outputs_that_it_finds_after_a_restart`.

**Cost** One more chunk at such a site.
