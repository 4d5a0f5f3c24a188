# A library that `ldconfig` put first was no change

**Found by** the review of the tracing of reads.

**Seen** `--incremental` reused work from the library that the loader no longer chose.

**Cause** The loader's cache was left out of what kernels read.

**Fix** A change to it keeps work from being reused, and fails no job.

**Test** Only the review's script, by hand: it needs a loader's cache of its own.

**Cost** Installing any library on a node has a series computed again.
