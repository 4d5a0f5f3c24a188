# An empty last output refused its reader

**Found by** an independent test of chains.

**Seen.** `--split file` was refused, though no later output would have lost its number.

**Cause.** Any empty output was refused.

**Fix.** Only one before an output that is not empty is.

**Test.** `an_output_with_nothing_in_it_neither_fails_its_reader_nor_shifts_the_others`.

**Cost.** None.
