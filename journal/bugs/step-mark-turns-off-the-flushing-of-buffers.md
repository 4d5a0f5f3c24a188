# `{step}` in a pattern turned off the flushing of buffers

**Found by** an independent test of MPI jobs.

**Seen.** Under `--checkpoint-on 'restart.{step}'` a table had rows 5 to 8 of 8 after a restart, with exit 0.

**Cause.** The preloaded library matched names against the pattern with the mark still in it.

**Fix.** One function expands the mark, for the sequencer and for the ranks.

**Test.** `buffers_are_flushed_also_if_the_pattern_marks_the_step` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** None.
