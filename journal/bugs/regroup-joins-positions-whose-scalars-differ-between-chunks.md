# `--regroup` ignored scalars that differ between chunks

**Found by** an independent test of the clients.

**Seen.** Receivers at 125 m and at 12.5 m were both `gx` 125, and were not sorted.

**Cause.** Traces were sorted by their bare numbers.

**Fix.** They are sorted by their positions, so mixed scalars need no refusal either. No partial of an earlier release is taken over, so the two orders never meet.

**Test.** `traces_of_different_files_are_sorted_by_their_positions_whatever_their_scalars` in `crates/api/seismic/tests/layouts.rs`.

**Cost.** None.
