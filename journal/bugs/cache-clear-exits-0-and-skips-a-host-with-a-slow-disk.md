# `cache --clear` passed over a host with a slow disk

**Found by** an independent test of operators' steps.

**Seen** It exited with 0, and the host kept the survey.

**Cause** Sick hosts were neither asked nor expected to answer.

**Fix** They count as silent, so the command exits with 5.

**Test** None in the project: the script that showed it was run again.

**Cost** None.
