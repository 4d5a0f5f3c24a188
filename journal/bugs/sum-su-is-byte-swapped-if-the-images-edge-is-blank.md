# `sum:su` was byte-swapped behind a blank edge, and with 535 samples

**Found by** the second outside test of the clients.

**Seen** 1.1 + 1.1 gave 1.096 with exit 0, in images whose traces have positions but no numbers.

**Cause** Only the first 16 traces' samples were weighed, and an image's edge is blank. And ten traces of 535 samples are as long as one of the swapped length, so both orders led from header to header.

**Fix** Samples are weighed until 4,096 that are not zero have been seen. Of two lengths that both lead from header to header, the shorter is right. The steps between traces' positions count too.

**Test** `seismic/tests/layouts.rs`, `nor_does_a_blank_edge_or_a_length_that_is_ten_traces_when_swapped`.

**Cost** A blank file of 257 or 514 samples a trace is read twice more.
