# A cancel gave a conflict for a file that was updated through `$TMPDIR`

**Found by** an independent test of the operator's tools.

**Seen.** A counter was replaced by a draft of the same length, and its original was kept beside it.

**Cause.** When the original was removed, scratch had a file as long, which could have been its copy.

**Fix.** If scratch is empty when the ranks stop, nothing goes with it. That rule held only after a good end.

**Test.** `changes::a_cancel_keeps_no_original_of_a_file_whose_successor_came_from_scratch`.

**Cost.** None.
