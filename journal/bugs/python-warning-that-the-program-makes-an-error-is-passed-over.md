# A warning that the program had made an error was passed over

**Found by** an independent test of Python.

**Seen.** After `warnings.simplefilter("error")`, a function that leaves out a shot which warns counted it on the nodes.

**Cause.** The filters were not among the modes that are sent.

**Fix.** They are sent as far as the last one that makes an error. Categories go by name, so no package is imported for them.

**Test.** "a warning that is an error, and one that is ignored" in `crates/api/python/tests/test_exactness.py`.

**Cost.** A job with such a filter needs a new kernel if the warm one has others.
