# A long unsaved step was refused for room if one site ended long before another

**Found by** an independent check of clients' records.

**Seen.** The step failed for lack of room on the replicas, which it does not need.

**Cause.** A step that cannot become a job is run again with no limit of time, but the first site's answer set a limit again.

**Fix.** No answer shortens that wait.

**Test.** None in the project: the script that showed it was run again.

**Cost.** None.
