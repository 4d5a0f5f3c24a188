# `concat:segy` refused like traces of two writers

**Found by** an independent test of the product by a new user.

**Seen.** "exactly 50 samples" differed from "50 samples".

**Cause.** The flag of a fixed length was compared.

**Fix.** It counts only where the traces' own headers state another length, so that they could not be read without it. Descriptions that 0.5 stored are compared without that word.

**Test.** `outputs_are_alike_by_all_of_their_traces_and_not_by_their_writer` in `crates/api/seismic/tests/headers.rs`.

**Cost.** None.
