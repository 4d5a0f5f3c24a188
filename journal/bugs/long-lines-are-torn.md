# Long lines are torn

**Found by** the outside test of MPI.

**Seen.** Ranks printed lines of 200,000 letters, which came out cut into each other, with exit 0.

**Cause.** A node sent the start of a line by itself at 64 KiB, or after a pause of 200 ms.

**Fix.** A start of 1,000 bytes with no carriage return is no prompt or progress bar, so it waits for its end up to 12 MiB, and through pauses of 10 s.
The gateway stores it as consecutive short records, each of which can cross a slow link, and `mpirun` joins them before it writes.
Some bound is needed, since a rank may print without ever ending a line. The guide gives it.

**Test.** `long_lines_of_ranks_at_several_sites_stay_whole`.

**Cost.** A node holds up to 12 MiB for each stream of each rank. Long output that ends without a newline shows up to 10 s later, unless the rank ends.
