# An array of the user's own class lost its attributes

**Found by** the outside test of the clients.

**Seen.** The job gave 4.0 for 50.0.

**Cause.** NumPy pickles only the cells of a subclass.

**Fix.** The attributes are sent too, unless the class pickles itself. They are also compared, so that a change to a module's array is noticed.

**Test.** `test_a_written_program` with "an array with attributes" in `crates/api/python/tests/test_modules.py`.

**Cost.** An attribute that cannot be pickled now refuses the job.
