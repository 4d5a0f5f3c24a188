# A retry was refused once the job of its named model was removed

**Found by** an independent check of clients' records.

**Seen.** The same command exited with 3 for good, "for want of a majority".

**Cause.** The retry's description named all of the removed job's results, of which the job had kept only its own part.

**Fix.** A retry names nothing that its files were cut from.

**Test.** `a_retry_attaches_once_the_jobs_that_it_read_are_removed`.

**Cost.** None.
