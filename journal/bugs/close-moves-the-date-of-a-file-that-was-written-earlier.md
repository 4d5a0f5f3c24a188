# A close moved the date of a file that had been written earlier

**Found by** an independent test of MPI jobs.

**Seen.** A table seemed older than the model from which it was made.

**Cause.** A write was dated when its node published it.

**Fix.** The node sends the time of its last write, which counts unless the file has been written since.

**Test.** `offsets_dates_and_locks_are_right_after_another_nodes_turn` in `testing/system/tests/folder`.

**Cost.** None.
