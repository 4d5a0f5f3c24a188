# A changed masked array was parted from its data

**Found by** the outside test of the clients.

**Seen.** After the program had masked one more cell, a write to the array no longer showed in its masked view on the nodes.

**Cause.** Only plain arrays were known as views. A masked array was compared and sent by its pickle, which copies its cells and its
mask, and drops a hard mask. Record arrays, matrices and the user's own subclasses were parted likewise.

**Fix.** Such an array is compared and sent as a view with attributes, so its cells and its mask stay shared. One that owns its cells,
or whose class has its own way to be pickled, is sent as before.

**Test.** `test_a_written_program` with "masked arrays that were changed", "views through subclasses of an array that was changed" and
"views of the script's that are sent without their array", in `crates/api/python/tests/test_modules.py`.

**Cost.** If a module's masked array shows part of a larger one, all of that is compared, and sent if it has changed.
