# A setting of an installed package was dropped

**Found by** an independent test of the known limits.

**Seen.** 3 for 9, after `stencils.configure(order=8)`. Settings of Devito, pandas and Matplotlib were dropped too.

**Cause.** Only a package's public numbers and strings were compared with a fresh import's.

**Fix.** `_settings.py` compares all plain values that the package holds, four steps deep, and sends [those that the program has set](../state-outside-the-users-modules.md). `_modes.py` sends the modes of `decimal` and NumPy.
A table of plain values that the package makes at its first use is sent whole, if the user's code names one of its keys and the function that makes it does nothing else. Only setters may store in it: a first version also sent a table of state, and the node skipped the package's set-up. That carries scikit-learn's `set_config`.

**What is left.** A setting that is an object, that lies in any other object which the import does not make, or that a compiled library holds. Devito's `autotuning` is such.

**Test.** `test_a_program` with "the settings of an installed package", "a table of settings that a package makes at its first use" and "the modes of decimal and NumPy", in `crates/api/python/tests/test_exactness.py`.

**Cost.** With Devito, pandas, Matplotlib or ObsPy, a program's first submission took 0.5 to 2.4 s longer, and each later one 0.02 to 0.11 s. These are single runs on a busy machine.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `python-setting-in-an-object-that-a-package-makes-later-is-dropped`
- `python-package-skips-its-set-up-if-its-table-of-state-is-taken-for-settings`: A package's table of state that it makes at first use is sent as settings if your code has one of its keys as a word, so a node skips the package's set-up.
