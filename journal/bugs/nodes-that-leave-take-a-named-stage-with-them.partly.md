# Nodes that left took a named stage with them

**Found by** an independent test of operators' steps.

**Seen** After their allocations had ended, 11 of 64 chunks were on no member.

**Cause** Nodes ranked like gateways as hosts of a stage.

**Fix** A stage goes to a site's gateways. What is left: if they have no room it still goes to nodes, and then only another holder can make up for one that leaves.

**Test** None in the project: the script that showed it was run again.

**Cost** Gateways' caches fill sooner, and serve all of a stage's reads. Not measured.
