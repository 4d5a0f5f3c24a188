# A hung disk at one holder hung a job on a stage

**Found by** an independent test of chains.

**Seen** Jobs stood still although the other holder had every chunk.

**Cause** A read waited for as long as the sick host sent heartbeats.

**Fix** It goes on to the next host once the disk has been named.

**Test** None in the project: the script that showed it was run again.

**Cost** None.
