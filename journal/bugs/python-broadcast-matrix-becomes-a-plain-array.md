# A broadcast matrix became a plain array

**Found by** an independent test of the product by a new user.

**Seen.** `A.T * A` was taken cell by cell.

**Cause.** Anything was saved with `numpy.save`.

**Fix.** A `matrix` and a `recarray` get their class back. Other subclasses, and objects with labels or units, are refused, but for mapped arrays and Devito's. Lists and numbers still become arrays.

**Test.** `test_a_broadcast_array_keeps_its_class_or_is_refused` in `crates/api/python/tests/test_cells.py`.

**Cost.** A program that broadcasts a pandas or xarray object must pass `numpy.asarray` of it.
