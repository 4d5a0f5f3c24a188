# A refounding forgot the stages in an earlier cache folder

**Found by** an independent test of the operators' steps.

**Seen.** After the documented emptying of a gateway's data folder, stages in its earlier cache folders counted as lost.

**Cause.** The step also removed `.gridspan-caches`, which lists those folders.

**Fix.** The step spares that file. The code is unchanged.

**Test.** None. The script followed the old step, and is deleted.

**Cost.** None.
