# `concat:segy` failed if one gather of a ragged survey was even

**Found by** an independent test of the clients.

**Seen.** `cat` on a sound file failed with a mismatch. It worked in 0.5.

**Cause.** An earlier fix described one chunk's traces as of 50 samples, and another's as varying.

**Fix.** Traces of the usual length may join those that vary, under the headers of the first chunk that varies.

**Test.** `outputs_are_alike_by_all_of_their_traces_and_not_by_their_writer` in `crates/api/seismic/tests/headers.rs`.

**Cost.** None.
