# `stage` exited with 0 though a holder had lost its part

**Found by** an independent test of chains.

**Seen:** A holder's gateway came back with an empty disk while the stage was being made, and the command reported two copies.

**Cause:** Each chunk was confirmed once, and nobody counted at the end.

**Fix:** `stage` and `wait` count what the holders have once the job has ended, and wait until they have copied the rest.

**Test:** `a_stage_is_whole_once_a_wait_ends_and_fails_its_readers_only_if_it_is_gone` in `testing/system/tests/operator/stages.rs`.

**Cost:** One more question to each holder. `wait` on a stage lasts while a holder is down.
