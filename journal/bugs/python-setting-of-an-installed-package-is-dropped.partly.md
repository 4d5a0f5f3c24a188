# A setting of an installed package was dropped

**Found by** an independent test of the known limits.

**Seen.** 3 for 9, after `stencils.configure(order=8)`. Settings of Devito, pandas and Matplotlib were dropped too.

**Cause.** Only a package's public numbers and strings were compared with a fresh import's.

**Fix.** `_settings.py` compares all plain values that the package holds, four steps deep, and sends [those that the program has set](../state-outside-the-users-modules.md). `_modes.py` sends the modes of `decimal` and NumPy.

**What is left.** A setting that is an object, that lies in an object which the import does not make, or that a compiled library holds. Devito's `autotuning` and scikit-learn's `set_config` are such.

**Test.** `test_a_program` with "the settings of an installed package" and "the modes of decimal and NumPy", in `crates/api/python/tests/test_exactness.py`.

**Cost.** With Devito, pandas, Matplotlib or ObsPy, a program's first submission took 0.5 to 2.4 s longer, and each later one 0.02 to 0.11 s. These are single runs on a busy machine.
