# A user's operator hung beside a collective write

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** Rank 0 overlapped an `MPI_Iallreduce` that had a user's operator with `MPI_File_write_at_all`, or with MPICH's `MPI_Recv_c`. The job never ended.

**Cause.** Such an operator runs within the program's blocking calls, but only within those that the library wraps.

**Fix.** It now also wraps MPI-IO's collective calls, `MPI_Comm_disconnect`, and the blocking sends and receives with wide counts. The wide forms of MPI-IO's and of the neighbourhood's collectives are still not wrapped.

**Test.** `a_users_operator_runs_on_the_programs_thread_in_a_non_blocking_call` in `testing/system/tests/collectives`.

**Cost.** A rank may sleep in those calls, as it does in others.
