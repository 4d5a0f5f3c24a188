# `--local` asked only one holder of a stage

**Found by** an independent test of chains.

**Seen** Exit code 3, while the other holder had every chunk.

**Cause** Each try chose the same holder.

**Fix** Each try asks all of them.

**Test** None in the project: the script that showed it was run again.

**Cost** None.
