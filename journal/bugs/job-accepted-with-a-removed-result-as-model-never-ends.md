# A job was accepted with a removed result as its model

**Found by** the outside test of the core.

**Seen:** `remove first` ran while `submit --broadcast model=job:first` was sending another file. The job was accepted, and never ran.

**Cause:** The scheduler admitted a job without asking whether the replicas had its files.

**Fix:** It holds a [roll call](mpi-result-is-saved-on-a-replica-that-is-being-dismissed.md) first, in which the replicas also pin the files. It refuses the job with exit 2 if no replica has one of them. If too few have it, the others copy it while the client waits, for up to ten minutes.

**Test:** `a_job_is_refused_if_the_replicas_have_dropped_one_of_its_files` and `a_job_waits_until_a_majority_has_its_files_which_the_replicas_then_copy_at_once` in `crates/core/scheduler/src/replica/tests/copies.rs`.

**Cost:** A job with uploaded files is accepted one round trip to a majority later.
