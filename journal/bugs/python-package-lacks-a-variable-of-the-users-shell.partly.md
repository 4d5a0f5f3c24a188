# A package lacked a variable of the user's shell

**Found by** an independent test of the clients.

**Seen.** With `DEVITO_OPT=noop` exported, Devito generated other code on the nodes.

**Cause.** Only the user's own code was refused an inherited variable, since packages read many that describe the machine.

**Fix.** A variable that begins with a package's name is refused to that package, unless the node has it or it names a place, a cache or a level of logging.

**What is left.** A package that lists the environment, as Numba and Dask do, looks like one that only copies it. A setting under another name, such as JAX's `XLA_FLAGS`. It looks like `LANG` or `http_proxy`, which packages read too and every shell has.

**Test.** `test_a_program` with "an inherited variable that bears a package's name" and the next, in `crates/api/python/tests/test_exactness.py`.

**Cost.** Such a variable must be passed in `env=`.
