# A Python job differed from a direct call of its function

**Found by** the outside test of the clients.

**Seen.** After `solver.medium = solver.SALT`, the untouched `solver.WATER` held salt's values on the nodes. Ten other ordinary
changes to a module also gave another result than a direct call, with no warning.

**Cause.** The package compared a module's values one by one with a fresh import, skipped those that looked like source, and
guessed on the node whether to rebind a name or to change its object. Nothing recorded which names share an object. The fresh
import saw files that the nodes lack, and its failure was ignored.

**Fix.** The modules are read as one graph of objects, with their classes, functions, closures and default arguments
(`_graph.py`). The copies that are sent are imported afresh, without the user's other files and variables (`_fresh.py`). Each
object of the program is paired with at most one of that import. A paired object is edited on the node until its parts are the
same, and every other object is sent (`_changes.py`). Whichever pairs are chosen, the node ends with the same graph. It imports
all modules before it edits any, and the function's pickle refers to the same objects (`_restore.py`).

Sending the modules whole, with no import, would lose what an import does to installed packages, and refuse every module that
holds a lock or a C library. Overwriting every value would spoil paths beside `__file__` and an MPI rank's number.

What remains: a value that differs at every import stays each kernel's own, with a warning. Two objects that cannot be pickled
count as the same if their type, attributes, bytes and `repr` agree, as those of two SQLite connections do. A file that C code
reads during an import is not hidden from the fresh import.

**Test.** `test_a_generated_program` in `crates/api/python/tests/test_modules.py` makes random modules, changes them at random,
and compares all that a job can reach with a direct call. `GRIDSPAN_PROGRAMS` sets how many. `test_a_written_program` covers
files, variables and edited sources.

**Cost.** Each submission walks what the user's modules hold, and so does each kernel as it starts. A kernel imports at once all
of the sent modules that the program had loaded. Kernels get `PYTHONHASHSEED=0` unless `env` sets it. The pickles have changed, so
the nodes need the same build of the package, and a job that an earlier build submitted counts as a different job under its id.
