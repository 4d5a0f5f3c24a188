# `upgrade wait` returned while a far replica lacked a result

**Found by** an independent test of the operator's tools.

**Seen:** A result was done at a and b, and was still crossing a thin link to c. `upgrade wait` and `doctor` passed. Site a replaced its replica's host as the guide says, site b was lost, and so was the result.

**Cause:** Both commands read only whether each replica had recovered, which covers what was saved before the last restart or election.

**Fix:** They ask the question that `dismiss` asks ([the design](../a-host-stops-counting-before-it-leaves.md)): they learn the log's last entry, and then have each replica count its copies. `status` also names a replica that is still copying.

**Test:** `operators_are_told_of_a_result_that_a_replica_has_yet_to_copy` in `testing/system/tests/site/stores/operators.rs`.

**Cost:** `upgrade wait` lasts as long as the slowest copy, and `doctor` exits with 1 while one takes over 8 s. A result that is saved after the command has returned is not covered, so the guide now replaces a healthy host by way of `dismiss`.
