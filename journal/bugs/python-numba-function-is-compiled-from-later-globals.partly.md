# A Numba function was compiled from later globals

**Found by** an independent test of the known limits.

**Seen.** 4500 for 1500.

**Cause.** Numba freezes globals as it compiles, and nodes compile afresh.

**Fix.** The values in its compiled code are compared with the present ones, and a difference is refused.
An array's old cells are only in the machine code. So a compiled function that names an array is compiled once more, and the constants of the two are compared (`_numba.py`).
A third compilation rules out code that differs by itself. Numba 0.58 and 0.68 were tried.

**What is left.** Numba keeps no record of another module's attribute, of a number in parallel code, or of anything in code from its cache. Only the arrays that the function itself names are compared, and not always in a parallel loop. Cells that only change places are missed if each has become a constant of its own.

**Test.** `test_a_global_that_numba_has_frozen_is_refused_once_it_has_changed` and `test_cells_that_numba_has_frozen_are_refused_once_they_have_changed` in `crates/api/python/tests/test_exactness.py`, which need Numba.

**Cost.** One more compilation for each such function in a program: 0.07 to 0.5 s for five small ones, in one run on a busy machine.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `python-numba-compiles-from-the-later-cells-of-an-array`
