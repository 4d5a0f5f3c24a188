# A value that was set back to its default was not sent

**Found by** the review of the Python fixes.

**Seen.** A module read 3000 from an optional file, and the program set the default of 1500 again. Kernels that could see the
file, as a local job's can, computed with 3000. A variable of the environment did the same.

**Cause.** The program was compared with an import from which the user's files and variables were hidden, and there the value was
the default.

**Fix.** If the modules ask for a hidden file or variable that exists, they are also imported with nothing hidden. Whatever
differs between those imports is always sent.

**Test.** `test_a_written_program` with "values from a file that are set back to their defaults" and "a value from a variable that
is set back to its default", in `crates/api/python/tests/test_modules.py`.

**Cost.** For such modules, the first job waits for one more round of imports.
