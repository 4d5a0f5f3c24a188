# Ranks of MPICH wrote to a terminal

**Found by** an independent test of MPI jobs.

**Seen.** A program that refuses to write traces to a terminal failed. MPICH's own launcher gives it a pipe.

**Cause.** Every rank got a terminal, so that it would flush each row.

**Fix.** A program that is linked to MPICH gets a pipe, and the library has its C stream flush each row. A script keeps the terminal, since the programs that it starts would hold their rows back.

**Test.** `a_rank_of_mpich_prints_to_a_pipe_and_is_restarted_though_its_script_hides_a_kill`.

**Cost.** None.
