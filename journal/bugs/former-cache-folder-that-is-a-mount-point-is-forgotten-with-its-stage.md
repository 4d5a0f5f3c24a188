# A former cache folder was forgotten with its stage

**Found by** an independent test of the stores.

**Seen.** A gateway had been given a larger cache, and started once without the first one's disk. It never read that again.

**Cause.** A former folder was remembered only if it was missing or kept outputs. A bare mount point is there, and is empty.

**Fix.** [The note has the mount point](stage-is-called-lost-while-its-cache-disk-is-not-mounted.md), and a folder is forgotten only once it has been seen empty on that. The steps for a refounding keep the note.

**Test.** `a_stage_is_neither_called_lost_nor_forgotten_while_its_disk_is_not_mounted`.

**Cost.** None.
