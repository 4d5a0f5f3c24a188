# A warm kernel's initializer built on what it had done to a package

**Found by** an independent test of the clients.

**Seen.** An initializer that widens `decimal`'s precision gave another answer in each job.

**Cause.** Only the user's modules were compared before and after the call.

**Fix.** Modes and installed packages' plain settings are compared too, and a change gives the job a new kernel.

**Test.** `test_nor_does_an_initializer_build_on_a_mode_that_it_has_set` in `crates/api/python/tests/test_warm.py`.

**Cost.** A warm job with an initializer reads its packages' values twice. Not measured.
