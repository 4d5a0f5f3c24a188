# A path beside a module led to an empty folder

**Found by** an independent test of the clients.

**Seen.** `Path(__file__).parent / "statics"` matched nothing, and the job gave 100 for 112.

**Cause.** Only the module's own file is copied, and the path followed the copy.

**Fix.** `_unsent_files.py` watches what a kernel opens, lists or asks about among its modules, and refuses it by name. The names beside a module are not sent, or a retry would be another job as soon as the program had written anything there.

**Test.** `test_a_program` with "a folder beside a module" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** Code that tests for files is told which of the names in its paths the user lacks too, so it is another job once one appears. An optional file with a computed name is refused even if the user has none. Compiled code is not watched.
