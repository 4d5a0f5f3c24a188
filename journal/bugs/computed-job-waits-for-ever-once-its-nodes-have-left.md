# A computed job waited for ever once its nodes had left

**Found by** an independent test of the fixes to what kernels read.

**Seen** The closing check waited for a node, and no site asked its batch system for one.

**Cause** Only chunks counted as work that waits.

**Fix** A check that lacks a node asks for one, at the sites that can answer it.

**Test** Only the script that showed it.

**Cost** One more allocation.
