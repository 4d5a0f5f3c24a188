# The batch script was not found if a gateway's data folder was relative

**Found by** an independent test of the fixes.

**Seen.** A `submit` line that changed its folder did not find `$GRIDSPAN_NODES_SCRIPT`.

**Cause.** The script had moved out of the scratch folder, whose path alone was made absolute.

**Fix.** Its path is made absolute too.

**Test.** No test of the project. The script showed it before the fix, and held after it.

**Cost.** None.
