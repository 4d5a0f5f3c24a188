# A dropped output waited behind second attempts at a chunk that hung

**Found by** `a_program_whose_rank_is_killed_restarts_and_attaches_to_its_job`, which failed in 5 of 20 runs on a busy machine.

**Seen** While one chunk of eight was held back, only five or six of the others were ever computed.

**Cause** A slow start made the other outputs seem quick, so some were dropped, to be computed again. By then every slot had an attempt at the chunk that was held back.
Those made way for a check and for other jobs, but not for the job's own chunks.

**Fix** If a chunk waits, no slot is free and the site has finished nothing for three chunk times and a second, its latest second attempt is stopped. None begins until the waiting chunks have started.

**Test** `a_dropped_output_does_not_wait_behind_second_attempts_at_a_chunk_that_hangs`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** That attempt's work is lost. A site's only attempt at a chunk is not stopped, so a chunk can still wait at a site with one slot.
