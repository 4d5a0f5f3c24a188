# Files that kernels touch or hard-link, or that are copied again, are misjudged

**Found by** the outside review of the tracing of reads.

**Seen** Sound jobs failed if their kernels touched a model above 1 GiB, or wrote through a hard link. A model was read half written when it was copied over itself, and mixed when it was touched and rewritten early.

**Cause** A node judges these files by their stamps, which a touch and a new link move too.

**Tried, and undone** 57b63b9f judged them by their bytes, and the four scripts held. Its review found three new ways to a mixed result with exit 0, and kernels that ran five times over. That was worse, so it was reverted.

**Test** The four scripts are among the known bugs, in `data/`.
