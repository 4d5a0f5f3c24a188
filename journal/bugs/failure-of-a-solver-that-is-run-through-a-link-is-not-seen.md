# A solver's failure was missed if it was run through a link

**Found by** an independent test of the latest fixes.

**Seen.** Half of each chunk counted.

**Cause.** The script was searched only for the name of the file.

**Fix.** The name by which it was started counts too, and so does a beginning before a variable, as in `solver-$RELEASE`.

**Test.** `so_does_one_that_is_run_by_a_link` in `jobs/pipelines.rs`.

**Cost.** None.
