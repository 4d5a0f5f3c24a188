# An extended header with `×` was refused

**Found by** an independent test of the product by a new user.

**Seen.** Exit 2, with advice to correct a sound binary header.

**Cause.** One control code was proof of traces, and segyio's EBCDIC makes one of that letter.

**Fix.** A block with no zero byte, which every trace header has, may have 32.

**Test.** `a_stray_control_code_does_not_make_traces_of_an_extended_header` in `crates/api/seismic/tests/headers.rs`.

**Cost.** None.
