# `sum:su` adds byte-swapped samples if a trace has 257

**Found by** the outside test of the clients.

**Seen.** An image of 257 samples with `dt` = 10000, whose traces are numbered from 0, gave 1.1 + 1.1 = 1.096 with exit 0.

**Cause.** An SU file does not state its byte order, and 257 reads the same both ways. The tie was broken by the first trace alone, whose counters were zero, and whose `dt` is smaller when swapped.

**Fix.** The tie is broken by the counters of the first 16 traces, then by how far the samples' exponents jump, and then by which interval is the rounder.

**Test.** `an_su_image_of_257_samples_is_read_in_its_own_order_whatever_its_interval`.

**Cost.** Up to 16 traces are read twice more, only for such lengths.
