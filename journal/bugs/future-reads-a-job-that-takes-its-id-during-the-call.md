# A future as an input read a job that took its id during the call

**Found by** the author of an earlier fix, by reading.

**Seen.** The reader was given the later job's result.

**Cause.** The future checked that its id still meant its job, and then handed on only the id, which was looked up again.

**Fix.** The future hands on its job's submission too. The look-up, and a retry's comparison with the job that it attaches to, must find that very one.

**Test.** `test_nor_for_one_that_takes_its_id_during_the_call` in `crates/api/python/tests/test_flow.py`.

**Cost.** None. It saves a request for each future.
