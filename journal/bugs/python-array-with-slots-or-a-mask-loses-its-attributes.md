# An array of the user's class lost its attributes if it had slots or a mask

**Found by** the outside review of the fixes to Python's caches.

**Seen.** The job gave the class's default, 1, for 12.

**Cause.** Attributes were sent only from `__dict__`, and only for a class that is pickled as a plain array is.

**Fix.** Slots are sent too, and so are the attributes of a masked array's subclass that does not pickle itself.

**Test.** `test_a_written_program` with "arrays with slots or a mask, and attributes" in `crates/api/python/tests/test_modules.py`.

**Cost.** Such an attribute that cannot be pickled now refuses the job.
