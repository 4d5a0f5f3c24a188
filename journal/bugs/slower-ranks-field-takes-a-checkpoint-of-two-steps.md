# A slower rank's field took a checkpoint of two steps

**Found by** an independent test of MPI jobs.

**Seen.** With no barrier before the restart file, rank 1 wrote its field after it. That took a checkpoint with its old field.

**Cause.** Any change to a file of `--restart-files` after the restart file began the next step.

**Fix.** It does only if its rank has changed the restart state in the finished step, or no rank has. Otherwise the rank may be late or early, and that step's checkpoint is skipped.

To count the late field to the finished step would keep the checkpoint, but is wrong for a rank that had nothing to write and is first in the next step. If the late rank is the only one with such a file, nothing tells it from an early one.

At first the bug stayed on real processes. A new field is announced twice, as it is made and as it is written. The second change ended the doubted step, and counted as the late rank's part of the next, whose checkpoint was then trusted. A change that may be late now counts for neither step.

**Test.** `a_slower_ranks_field_is_never_saved_a_step_behind` in `crates/core/folder/src/tests/cuts.rs` tries every order of five steps, with one or two changes a field.

**Cost.** A program whose rank is late at every step gets no checkpoint, and its log says to add a barrier.
