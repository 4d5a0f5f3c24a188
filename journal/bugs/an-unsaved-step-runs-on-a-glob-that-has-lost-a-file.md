# An unsaved step ran on a glob that had lost a file

**Found by** an independent test of chains.

**Seen.** From a second home, the step summed three shots of four and raised nothing.

**Cause.** A step did not ask the replicas what the glob had last matched.

**Fix.** It reads the replicas' summary, as a saved job does.

**Test.** `test_an_unsaved_step_is_refused_if_its_glob_has_lost_a_file_since_a_job_from_another_home` in `crates/api/python/tests/test_lease.py`.

**Cost.** One more round trip for a step with a glob. Not measured.
