# A pipeline still hid a failed solver in several forms

**Found by** an independent test of the fixes to what kernels read.

**Seen** Part of a chunk counted, as with `timeout 60 solver 2>/dev/null | filter` or `solver | head -n 100`.

**Cause** The harmless cases were drawn too wide.

**Fix** Dropped messages excuse no interpreter or decoder, `head` excuses only a single line, and a subshell passes a failure on under any status.

**Test** `jobs/pipelines.rs`.

**Cost** None.
