# A script cannot attach to its job if its module loops over a set

**Found by** the review of the Python fixes.

**Seen.** An unchanged script with an `id` was refused on its second run.

**Cause.** A dictionary that is filled from a set of strings has another order in each process. The order is sent, and so is part
of the job.

**Fix.** Only the refusal, which now names the likely causes and what to change. The two runs really differ: a function that
returns the dictionary's values gives them in its own run's order, so the second run would label the first one's columns wrongly.
Not to send the order would do the same to the first run. Whether a function depends on the order cannot be told before it has
run.

**Test.** `test_a_retry_with_its_values_in_another_order_is_told_why_it_is_another_job` in
`crates/api/python/tests/test_modules.py`.

**Cost.** None.

**Since then** this was replaced: see [the whole family](python-state-was-approximated.md).
