# A `chmod` of the input failed a job if a node mounted its export

**Found by** the outside test of the clients.

It has the cause, the fix and the test of [a restart of the exporting node](restart-of-the-exporting-node-fails-the-job.md).
