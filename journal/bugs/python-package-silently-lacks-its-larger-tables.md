# A package silently lacked its larger tables

**Found by** an independent test of the clients.

**Seen.** 1500 for 4500.

**Cause.** Files over 1 MiB, hidden files and the data of a folder with no `__init__.py` were left out.

**Fix.** The names of what is left out are sent, but for hidden ones. `_unsent_files.py` watches what a kernel opens, lists or asks about among its modules, and refuses it by name. A glob that matches none of them passes.

**Test.** `test_a_program` with "a package's large table" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** A new file in a package's folder makes another job, whatever its size.
