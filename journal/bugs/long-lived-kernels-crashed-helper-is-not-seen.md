# A long-lived kernel's crashed helper was not seen

**Found by** an independent test of kernels and their nodes.

**Seen** A shot had 4 of its 10 rows.

**Cause** A status was seen only once the parent had reaped the process.

**Fix** When an attempt ends, or a signal is sent, the status of each process that has begun to exit is read from `/proc`.

**Test** `only_a_death_that_the_kernel_has_meant_is_harmless_wherever_it_happens`.

**Cost** One small read for each process that is left. Not measured.
