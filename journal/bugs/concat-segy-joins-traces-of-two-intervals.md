# `concat:segy` joined traces of two intervals

**Found by** an independent test of the product by a new user.

**Seen.** Traces of 100 samples at 4 ms and of 50 at 8 ms were in one file, with exit 0.

**Cause.** An output was described by its binary header and its first trace.

**Fix.** It is described by the lengths and intervals of all its traces, for SU too.

**Test.** `outputs_are_alike_by_all_of_their_traces_and_not_by_their_writer` in `crates/api/seismic/tests/headers.rs`.

**Cost.** SEG-Y shots of different lengths are refused, as the guide says, where a common binary header used to let them pass.
