# The logs of a repaired job showed another chunk's messages

**Found by** an independent check of clients' records.

**Seen.** After lost outputs had been computed again, `logs --chunk 0` showed those of a later chunk, and `chunks` lacked the first run's figures.

**Cause.** Logs were kept by a chunk's place in its job. A repair counts its own places, under a new job number, and only that number was asked for.

**Fix.** They are kept by the number that the kernel is told. A repair records the job's earlier numbers, and both commands ask for those too.

**Test.** `a_repaired_job_has_each_chunks_own_messages_and_figures`.

**Cost.** One more question to each gateway for each repair.
