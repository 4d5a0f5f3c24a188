# A broken site won when shots took over 30 s

**Found by** the outside test of the known issues.

**Seen** A site whose program was missing wrote a header at once, took every chunk, and the job was done with 0 of 16 rows.

**Cause** Full outputs were released once the other sites had finished nothing for 30 s.

**Fix** Sites at their first chunks are awaited without a limit, unless as many sites have answered. A hung site cannot be told from a slow one, so
the wait still ends if more sites have answered, or as many have and their outputs took over 50 ms. Two sites that are broken alike can thus still outweigh a
slow third, and one whose wrapper is slow to fail can outweigh the only other.

**Test** `no_length_of_the_other_sites_chunks_lets_rubbish_through`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
