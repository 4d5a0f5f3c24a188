# Nodes that left took a named stage with them

**Found by** an independent test of operators' steps.

**Seen:** After their allocations had ended, 11 of 64 chunks were on no member.

**Cause:** Nodes ranked like gateways as hosts of a stage.

**Fix:** Only gateways take a stage, and only their copies count. What release 0.5 left on nodes is moved to them.

**Test:** None of its own. The move is that of a gateway that leaves: `a_stages_only_copy_outlives_the_gateway_that_had_it` in `testing/system/tests/operator/stages.rs`.

**Cost:** A stage must fit in each holder's gateways' caches, which serve all of its reads. Not measured.
