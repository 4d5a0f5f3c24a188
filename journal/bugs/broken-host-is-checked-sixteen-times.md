# A broken host was checked sixteen times

**Found by** the second review of the cross-check.

**Seen** A host's shots took their usual time and wrote nothing, and the job waited for sixteen more of them.

**Cause** A kernel that is sometimes empty may be random, so its check gets sixteen tries. The host's outputs waited for the last.

**Fix** After two slow tries those outputs are dropped, and the host gets no other chunk until a try succeeds. The job ends without it.

**Test** `a_job_does_not_wait_for_every_try_of_a_host_that_is_slow_to_write_nothing`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** None.
