# Rules with a mistake left a stage open

**Found by** an independent test of the guards' fixes.

**Seen.** A file of rules with a typing error refused a barred user the survey, and gave him its stage.

**Cause.** Rules that could not be read were taken for a host that is down, so the last ones held.

**Fix.** A file that is there and cannot be read refuses every reader, and says why. It is not entered in the log, so it clears nothing, and mending it opens the stage at once. `keep` and `sites` in a copy of the folder, which were ignored, bind readers in the same way.

**Test.** `unreadable_rules_close_a_stage_until_they_are_mended_and_a_copys_rules_bind_its_readers`.

**Cost.** A typing error fails the running jobs on a stage, as it does those on the survey.
