# The box `numpy.s_[1]` was taken for a first cell

**Found by** an independent test of the clients.

**Seen.** A row was written from cell 1.

**Cause.** `numpy.s_[1]` is the number 1.

**Fix.** A window of a row's shape that would straddle two rows is refused, if its first cell could be a row's number.
A row's number that is a multiple of its length is also the first cell of another whole row. The two are the same value, so the source decides: it is refused if the user's code has `s_[...]` with one index.

Later, any use of `s_` came to count unless it plainly makes a box, so another name for it does. And the kernel now looks at its own modules too: the program never imports that of a function which is submitted by its name, so there even a plain `numpy.s_[2]` was misplaced.

**What is left.** An installed package that uses `numpy.s_`, or gives it another name. Code that has no source, as at Python's own prompt, is now taken to have such a box, so it must give that row as `s_[N, :]`.

**Test.** `test_boxes_and_windows_mix_and_an_index_is_not_taken_for_a_first_cell` and `test_a_row_s_number_that_is_another_row_s_first_cell_is_not_taken_for_that` in `crates/api/python/tests/test_cells.py`, and the two after those.

**Cost.** A window that is meant so must be cut in two.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `python-row-whose-number-is-a-multiple-of-its-length-is-misplaced`
- `python-window-is-refused-if-any-code-has-a-box-of-an-ellipsis`: A window of one row, given by its first cell, fails the job if your code has `numpy.s_[...]`, or `s_[N]` in a comment or string.
