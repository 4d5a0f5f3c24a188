# A named result that was broadcast filled the log host's disk

**Found by** an independent check of clients' records.

**Seen.** The leading replica stopped again and again.

**Cause.** It cut the result out through a file beside its log, and claimed no room.

**Fix.** It needs no file: the bytes are read for their digest, and again for each replica.

**Test.** `named_results_subsets_and_tasks` covers the new path, but not the full disk. The script that showed it was run again.

**Cost.** The part is read three times or more, instead of once.
