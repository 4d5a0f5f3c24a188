# Ranks have no `PWD`

**Found by** the outside test of MPI.

**Seen.** A program that finds its folder by `$PWD` found none.

**Cause.** `mpirun` withheld it as a variable of the host, and nothing set it.

**Fix.** The node sets it to the rank's working directory, unless `-x` gives it.

**Test.** `the_habits_of_programs_under_the_stock_launcher_do_no_harm`.

**Cost.** None.
