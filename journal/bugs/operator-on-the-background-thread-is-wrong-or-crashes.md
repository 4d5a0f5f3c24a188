# A user's operator on the background thread is wrong, or crashes

**Found by** the outside test of MPI.

**Seen.** In `MPI_Iallreduce`, an operator that read a thread-local setting gave 10 for 3 with exit 0, and one with 3 MB of automatic arrays crashed.

**Cause.** It ran on Gridspan's thread, which has its own variables and a stack of 2 MiB.

**Fix.** That thread hands each application of the operator to the program, which runs it within its next MPI call, as under the stock MPI. That includes the polls of a blocking call such as `MPI_Recv`,
whose sender may be waiting for the result. If a blocking call shows no poll for 5 s, the operator runs on the background thread, whose stack is now 32 MiB, since the job would otherwise hang.
That leaves MPICH on a fabric that it polls without a system call. With `MPI_THREAD_MULTIPLE`, where any thread may run an operator, MPICH holds its lock in a poll, so there the wait is 0.1 s.

**Test.** `a_users_operator_runs_on_the_programs_thread_in_a_non_blocking_call`.

**Cost.** A non-blocking reduction with a user's operator advances only while the program is in MPI. Built-in operators are as before.
