# A package's setting was dropped if the function used it only through another

**Found by** an independent test of Python.

**Seen.** After `pandas.set_option`, a function that used only xarray computed with the default.

**Cause.** Only the packages to which the function or the user's modules refer were compared with a fresh import.

**Fix.** So is a package that the script holds, if those use it, directly or not.

**Test.** "a setting of a package that only another uses" in `crates/api/python/tests/test_exactness.py`.

**Cost.** One search of the loaded packages' globals, if the script holds a package that the function does not. Not measured.
