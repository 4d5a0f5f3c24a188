# On a node, `sys.argv[1]` was Python's version

**Found by** the outside test of the clients.

**Seen** A module with an optional first argument took 3.11 for it.

**Cause** The kernel left its own arguments in `sys.argv`.

**Fix** It removes them, so a module is imported as it was for the comparison that finds changed values. The script's own arguments are still not sent: a function that reads `sys.argv` on a node finds none.

**Test** `test_results.py`, `test_a_function_does_not_see_the_kernels_own_arguments`.

**Cost** None.

**Since then** this was replaced: see [the whole family](python-state-was-approximated.md).
