# A kept output with no traces failed its reader

**Found by** an independent test of chains.

**Seen** "It holds no traces", where the saved form worked.

**Cause** Only outputs of no bytes were passed over.

**Fix** So is one with only headers, if it is split by traces.

**Test** `an_output_with_nothing_in_it_neither_fails_its_reader_nor_shifts_the_others`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** None.
