# A variable with a computed name fell back to its default

**Found by** an independent test of the clients.

**Seen.** 2 for 8.

**Cause.** An inherited variable was guarded only if its name was a constant.

**Fix.** Unless every use of the environment has a constant name, all inherited names are sent, but for those of a login or a batch system. Sending them with every job was rejected: they are part of the job, so any retry from another shell would be refused.

**Test.** `test_a_program` with "a variable with a computed name" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** Such a program attaches to its earlier job only from a shell with the same names.
