# A setting in a `threading.local` was not sent

**Found by** the review of the Python fixes.

**Seen.** A velocity was 4500 in a direct call, and 1500 in the job.

**Cause.** The attributes were read in a way that does not see a thread's own dictionary.

**Fix.** The submitting thread's attributes are read, and set in the thread that runs the function.

**Test.** `test_a_written_program` with "a thread's settings", in `crates/api/python/tests/test_modules.py`.

**Cost.** A value there that cannot be pickled refuses the job, as it does elsewhere in a module.
