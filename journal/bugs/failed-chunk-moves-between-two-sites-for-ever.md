# A failed chunk moved between two sites for ever

**Found by** the simulator: seeds 7000040376, 7000047921 and 7000097912, of 100,000. All three have one cause.

**Cause** A chunk that a site has given up is tried at the site that looks quickest, by the order of magnitude of its pace or of its stall. A stall grows while a site waits for input, and shrinks while it does not.
With two sites near 10 s, the chosen one passed that mark within a round, lost the chunk and dropped its fetch, and fell below it again. No partition is needed if the input takes over 10 s to cross.

**Fix** Each pause between such moves is as long as all the earlier ones, as it already was for the plan's moves. Never moving would leave the chunk at a site whose slots all hang, which is what the stall is there to show.

**Test** `a_failed_chunk_stays_at_its_second_site_until_it_arrives` in `testing/simulator/src/chaos/regressions.rs`, and the three seeds.

**Cost** The first transfers are still wasted: with an input of 12 s, two of 10 s each before one arrived.
