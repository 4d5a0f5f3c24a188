# A withheld copy of a lost partial was never released

**Found by** the simulator's seed 281.

**Seen** A job never ended, with one chunk computed and not saved.

**Cause** A site stopped judging a withheld output once a replica had another copy. When that copy was found damaged, the output stayed withheld.

**Fix** Such an output is dropped when the other copy is lost, and the chunk is computed again.

**Test** `five_hundred_seeds_keep_the_promises_and_finish`, in `testing/simulator/tests/seeds.rs`.

**Cost** None.
