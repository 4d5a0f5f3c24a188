# A big-endian dtype gave byte-swapped values

**Found by** the outside test of the clients.

**Seen.** Bytes that were concatenated with `dtype=">f4"` came back as garbage, also from `attach`.

**Cause.** Every dtype was made little-endian, though only reduced cells are.

**Fix.** A concatenated result is written and read in the dtype's own order. Complex cells, which always failed, are concatenated
too.

**Test.** `test_big_endian_and_complex_cells_keep_their_values` in `crates/api/python/tests/test_results.py`.

**Cost.** The file of a concatenated job with a big-endian dtype is now big-endian. One that an earlier build made from arrays
must be attached with a little-endian dtype.
