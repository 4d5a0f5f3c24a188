# A job whose input was cached gave a wrong reason for its wait

**Found by** the outside test of the known issues.

**Seen** With the exporting site lost, `status` said that no site had started a chunk though nodes and links were idle.

**Cause** The plan does not count cached chunks as stranded, but their source must confirm each.

**Fix** `status` says that the input at that site is out of reach.

**What is left** The job still waits. Without its source a cached chunk cannot be known to be current, or to be still allowed by the export's rules.

**Test** Only the script in `testing/known-bugs`, which prints that reason.

**Cost** None.
