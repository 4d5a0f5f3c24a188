# One of two simultaneous orders with the root key failed

**Found by** the seeded test of stages, with seed 7.

**Seen:** One of two dismissals ended with "the root has signed it, but the consortium has not heard".

**Cause:** Nothing kept two commands from amending the same charter.

**Fix:** An order locks the root's folder until its charter is published.

**Test:** `a_stage_outlives_overlapping_replacements_among_rot_and_restarts_and_then_a_site` in `testing/system/tests/operator/stages.rs`, which showed it in one of eight runs.

**Cost:** Such orders take turns.
