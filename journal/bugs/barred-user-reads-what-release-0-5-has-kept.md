# A barred user read what release 0.5 had kept

**Found by** an independent test of the guards' fixes.

**Seen.** After an upgrade, a barred user read a stage that was made through a link, and an intermediate job that was made of a stage.

**Cause.** Release 0.5 noted no folders. They were guessed from the inputs' names, without following links or earlier jobs.

**Fix.** The host resolves each file's name. Broadcast files and the kept jobs behind a job count too, and the log remembers what was found. Nothing leads back to the export if the earlier job or the link was removed before that, since 0.5 recorded no more.

**Test.** `results_stages_owners_members_and_revocations_of_0_5_survive_the_break`.

**Cost.** One entry in the log for each such job and site.
