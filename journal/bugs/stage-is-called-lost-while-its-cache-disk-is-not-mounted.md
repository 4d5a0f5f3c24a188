# A stage was called lost while its cache's disk was not mounted

**Found by** an independent test of the stores.

**Seen.** A gateway started before its disk was mounted, and `status` told the user to remove a stage whose bytes were all intact.

**Cause.** The gateway made a new cache on the bare mount point, and took that for all that it had.

**Fix.** Its data folder notes, for each cache folder and the mount point under it, which stages and kept outputs lie there. While that mount is missing, the gateway is never sure that it lacks one of those. The doubt covers no other stage, so a disk that has gone for good needs no step. A new, empty disk at the same mount point still counts as a loss.

**Test.** `a_stage_is_neither_called_lost_nor_forgotten_while_its_disk_is_not_mounted`.

**Cost.** One small synced write when a gateway gains or loses a kept job.
