# A restart lost rows that a rank of MPICH printed to `/dev/stdout`

**Found by** an independent test of an earlier fix, which had brought it.

**Seen.** Rows from before a checkpoint were missing, with exit 0, if a second stream or a child had printed them.

**Cause.** Such a rank had been given a pipe in place of a terminal, so those held their rows back. Only `stdout` was mended.

**Fix.** A program that calls `gridspan_checkpoint()`, or whose job has restart files, has the terminal again. A checkpoint also flushes every stream on the pipe, for a program whose library makes that call. A Python or Perl child of such a program still holds its rows back.

**Test.** `programs::a_restart_of_mpich_lacks_no_row_of_another_stream_or_of_a_child`.

**Cost.** A program that takes checkpoints and refuses to write to a terminal needs a redirection, as in 0.5.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `restart-loses-rows-that-the-filter-of-a-rank-of-mpich-holds`: A restart loses rows, with exit 0, that a program linked to MPICH prints through a Perl or Python filter.
