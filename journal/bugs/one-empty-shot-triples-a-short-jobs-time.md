# One empty shot tripled a short job's time

**Found by** the review of the cross-check.

**Seen** Two shots of 8 s took 24 s.

**Cause** The sample waited for the check to end.

**Fix** At a job's end the sample begins as soon as the check has. It counts only if it began after the check that vouches for the host.

**Test** `a_last_output_that_is_empty_costs_one_more_round`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Such a job still takes twice a shot's time.
