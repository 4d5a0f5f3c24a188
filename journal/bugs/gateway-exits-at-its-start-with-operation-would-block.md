# A gateway exited at its start with "operation would block"

**Found by** the lab tests, once in about a thousand labs on a busy machine.

**Seen.** The gateway exited with 1.

**Cause.** Its enrolment service tried a lock just after it had started the tasks that also take it. That was found by reading.

**Fix.** The lock is taken before those tasks start, and waiting for it is no error.

**Test.** None of its own, since nothing can force that order of threads. Every lab starts gateways.

**Cost.** None.
