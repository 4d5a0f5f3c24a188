# A script cannot attach to its job if its module has an uninitialised array

**Found by** the review of the Python fixes.

**Seen.** An unchanged script with an `id` was refused on its second run, because its module held a workspace from `numpy.empty`.

**Cause.** The array's stale bytes differ from those of a fresh import, so they are sent, and are part of what identifies the job.

**Fix.** Only in part, and the second run is still refused. Stale bytes cannot be told from values that the program has put there:
not to send them would compute with wrong values, and to leave them out of the job's identity would attach to a job with other
values. A job with an `id` now warns, naming each array that differs between two fresh imports, and the guide says to use `zeros`.

**Test.** `test_a_job_with_an_id_names_the_arrays_that_would_keep_a_retry_from_attaching` in
`crates/api/python/tests/test_modules.py`.

**Cost.** None.

**Since then** this was replaced: see [the whole family](python-state-was-approximated.md).
