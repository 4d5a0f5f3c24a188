# A site's own `activate` script failed an MPI job

**Found by** the review of the tracing of reads.

**Seen** The job failed with "is another file at c than yours".

**Cause** The client pinned every file that a rank's script spells out, but for programs and scripts with a known ending.

**Fix** It leaves out the files of a `bin` or an `include` folder too.

**Test** Only the review's script, by hand.

**Cost** None.
