# Chunks of a shortened survey kept its stale length

**Found by** an independent test of the product by a new user.

**Seen.** ObsPy had trimmed a survey and left the binary header. segyio read shots of 78 × 1000 as 53 × 1500, with exit 0.

**Cause.** Without the flag of a fixed length, the header was compared with its own word, though the walk used the traces'.

**Fix.** Headers are made for each chunk. If all its traces have one length that the binary header belies, that length and their interval are stated. Outputs under `concat:segy` and `sum:segy` get the same correction.

**Test.** `a_chunk_and_a_sum_state_the_length_and_the_interval_of_their_own_traces` in `crates/api/seismic/tests/headers.rs`.

**Cost.** One more read of a trace header for each chunk of a file without that flag, and of all of them if it is stale. Not measured. Chunks of a stale file have other digests than under 0.5, so work that it kept on them is not used.
