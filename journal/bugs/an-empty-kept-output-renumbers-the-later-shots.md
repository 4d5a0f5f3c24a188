# An empty kept output renumbered the later shots

**Found by** an independent test of chains.

**Seen** Chunk 4 of 7 was shot 5 of 8.

**Cause** No chunk can be empty, so the output was left out.

**Fix** `--split file` refuses it, as it does an empty file, and names the split that passes over it.

**Test** `an_output_with_nothing_in_it_neither_fails_its_reader_nor_shifts_the_others`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** Such a job needs `--split bytes:N`.
