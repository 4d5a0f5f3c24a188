# `cat missing | filter || true` failed its attempt

**Found by** reading the fix for pipelines.

**Seen.** The script said that the pipeline may fail, and the attempt failed for `cat`.

**Cause.** Only `2>/dev/null` excused one of the system's small tools.

**Fix.** So does `|| true` after every pipeline that has the tool. A first version took any `||`, and so let `|| exit 1` hide a failure. A solver is not excused so, since in `solver | grep x || true` that is meant for `grep`.

**Test.** Both lists of `jobs/pipelines.rs`.

**Cost.** None.
