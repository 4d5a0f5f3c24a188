# A restart in the middle of a sort left scratch files that stopped it

**Found by** an independent check of clients' records.

**Seen.** The next sort never found its room.

**Cause.** Scratch files went only with their job's folder.

**Fix.** A log host or a store host removes them as it starts.

**Test.** `a_store_host_stays_one_under_a_secret_and_frees_old_scratch`.

**Cost.** None.
