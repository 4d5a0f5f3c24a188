# A big-endian sum was read swapped by the next job

**Found by** an independent test of the clients.

**Seen.** Rubbish for [2, 2].

**Cause.** Reduced cells are saved little-endian, whatever the dtype. A first fix remembered such jobs only in the program that had submitted them.

**Fix.** The job itself notes that its user takes the cells for big-endian. No job may read it, and neither `fetch` nor `output=` writes its bare bytes, in any program. Nor do C's calls, which an independent test found to have been left out. Its array is right, also from `attach`. So such a job may have an `id` again.

**Test.** `test_another_program_gets_a_big_endian_sum_as_an_array_or_not_at_all`, and the test before it, in `crates/api/python/tests/test_cells.py`.

**Cost.** A job's description has one more field. One that release 0.5 made lacks it, and is read as before.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `c-fetch-gives-a-big-endian-sum-swapped`: C's `gridspan_fetch` gives a sum with a big-endian `dtype` as bare little-endian bytes, where `gridspan fetch` refuses it.
