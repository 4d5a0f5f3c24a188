# `min:segy` dropped a NaN of IBM floats

**Found by** an independent test of the product by a new user.

**Seen.** No warning, and the other chunk's value.

**Cause.** segyio's NaN was read as infinity, which means no value under `min`.

**Fix.** The words that segyio makes of NaNs are read as NaN.

**Test.** `known_values_convert_both_ways` in `crates/api/seismic/src/ibm.rs`.

**Cost.** A comparison for each sample. Not measured.
