# `--checkpoint-on` tore the rows that ranks append to a log

**Found by** the outside test of the clients.

**Seen** C++ ranks of one node mixed the pieces of their rows, with no fault.

**Cause** An earlier fix made `std::cout` unbuffered wherever it led.

**Fix** It is unbuffered only on the launcher's terminal, which puts rows together.

**Test** `checkpoints::rows_that_ranks_append_to_one_log_stay_whole`.

**Cost** A redirected `std::cout` of a rank other than 0 is that rank's to flush, like its other files.
