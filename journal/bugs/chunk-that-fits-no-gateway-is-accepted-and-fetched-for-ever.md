# A chunk that fitted no gateway was fetched for ever

**Found by** an independent test under load.

**Seen.** With `disk_mib = 128`, a job with a chunk of 300 MiB neither ran nor failed.

**Cause.** A gateway took room block by block, and any lack of it passed for a passing one. Two chunks that each fitted could also each take half, and both begin again.

**Fix.** A site gives a chunk up before fetching it, if none of its gateways could hold it even when empty. The scheduler tries it at the other sites, and condemns it,
with the sizes, if it fits nowhere. A refusal at submission would not do: a chunk needs no gateway at its own site, and a long list of files is not read then.
A chunk that overflows from memory takes the disk's room for all its rest at once.
At first a chunk that came back to its own site was given up there too, since a second fetch goes through a gateway. It now stays in its file. That case has no test yet.

**Tests.** `a_chunk_that_fits_no_gateway_runs_at_its_own_site_or_fails_with_the_sizes` and `of_two_blobs_that_overflow_and_fit_only_one_at_a_time_the_first_becomes_whole`.

**Cost.** Such a chunk costs a question to each of the site's gateways. One that would fit an empty gateway still waits for room.
