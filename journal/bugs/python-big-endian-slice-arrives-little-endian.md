# A big-endian slice arrived little-endian

**Found by** an independent test of the clients.

**Seen.** 4.6e-41 for 1.

**Cause.** NumPy's pickle of an array with gaps turns it to the machine's order.

**Fix.** Such an array keeps its dtype, the order of its axes in memory, and whether it can be written. See `_reducers.py`. It is given small gaps on the node: packing it tightly changed what `ravel("K")` and `tobytes("A")` give.

**Test.** `test_a_value_of_the_script_s` with "a big-endian slice", and the generated test beside it, in `crates/api/python/tests/test_exactness.py`.

**Cost.** Such an array takes up to twice its cells' memory.
