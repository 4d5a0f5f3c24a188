# A script's own listing was taken for Python's search

**Found by** the outside test of the operator's tools.

**Seen** Under `python3 kernel.py --sum /tables`, a file that came to the folder went unnoticed, and the job mixed two lists.

**Cause** Any argument that began with a dash and ended in c or m was taken for Python's `-c` or `-m`.

**Fix** Python's options are read as Python reads them, up to the script.

**Test** `a_scripts_own_options_are_not_taken_for_pythons` in `crates/runtime/executor/src/sandbox/imports.rs`.

**Cost** None.
