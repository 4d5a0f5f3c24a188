# A cancelled job's partials crossed a link twice

**Found by** the simulator's seed 900000047.

**Seen** After a cancel, a site uploaded its partials to a second replica, which was already copying them from the first. Saving them took twice as long.

**Cause** A stopped job's directive did not say which chunks some replica has.

**Fix** It does, as a running job's does.

**Test** `so_do_incremental_jobs_on_cropped_models`, in `testing/simulator/tests/seeds.rs`. It showed this only by the chance of its timing.

**Cost** None.
