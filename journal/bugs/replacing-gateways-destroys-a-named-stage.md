# Replacing gateways destroyed a named stage

**Found by** an independent test of operators' steps.

**Seen:** Each holder in turn replaced its gateway as the guide says. No member had the stage afterwards, and `doctor` found nothing wrong.

**Cause:** `dismiss` knew nothing of stages.

**Fix:** A gateway first stops counting, and its site copies what it has. It is dismissed once the gateways that stay have read all of each stage back. A site is dismissed once another holder has. `upgrade wait` and `doctor` take the same count: see [the design](../a-stage-that-loses-copies.md).

**Test:** `a_stages_only_copy_outlives_the_gateway_that_had_it` and `a_site_is_not_dismissed_with_a_stages_last_sound_copy` in `testing/system/tests/operator/stages.rs`.

**Cost:** A dismissal needs a scheduler, room at the other gateways, and the time to copy and read the site's stages. Not measured.
