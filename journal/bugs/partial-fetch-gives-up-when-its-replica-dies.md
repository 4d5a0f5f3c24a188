# `fetch --partial` gave up when its replica died

**Found by** the outside test of the core.

**Seen:** The replica that was sending a preview was killed. The command exited with 4, although two others had the same chunks.

**Cause:** Only the beginning of a preview was tried again.

**Fix:** The client asks for the preview again, checks that it begins with the bytes that are written already, and writes the rest. A running job's preview may have changed meanwhile. Then the command begins its file again, while Python and C get an error that says to fetch again.

**Test:** `a_preview_outlives_the_replica_that_sends_it` in `testing/system/tests/replicas.rs`.

**Cost:** After a break the preview crosses the links again from its start.
