# A retry with `--costs` or `--crop` was refused once a job that it read was removed

**Found by** an independent check of clients' records.

**Seen.** The same command exited with 2.

**Cause.** Costs and boxes are worked out against the chunks and files, and a retry had only stand-ins for those.

**Fix.** It takes them from the job that has its id. Other costs, boxes, splits or chunks are still refused.

**Test.** `a_retry_attaches_once_the_jobs_that_it_read_are_removed`.

**Cost.** None.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `retry-with-costs-ignores-expect-chunks-once-its-input-job-is-removed`: A retry with `--costs` or `--crop` ignores `--expect-chunks` once the job that made its input is removed.
