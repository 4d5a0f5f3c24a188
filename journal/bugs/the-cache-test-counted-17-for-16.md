# The cache's test counted 17 chunks for 16

**Found by** `a_cache_on_the_nodes_keeps_part_of_a_large_survey_outlasts_them_and_gives_way_to_the_next`, on a busy machine.

**Seen.** It failed in two ways. Once it counted 17 different chunks where 16 had crossed. And in 3 of 12 runs at a load of 140, a chunk whose first attempt hung did not cross again.

**Causes.** The first was found by reading, and was not seen again. The test subtracts `gridspan_refetched_bytes_total` from `gridspan_imported_bytes_total`.
The gateway that received a chunk counted the one, and the leader counted the other later, and only if it was still waiting. A straggler's copy that arrived as its first attempt ended was so
counted as a new chunk. The test also read the two at different moments.

The second was the test's own. A gateway keeps the chunk of an attempt that had to queue on its node, so the second attempt rightly needs no crossing.

**Fix.** The gateway that receives a chunk counts both at once, and the test reads them as one pair. The demand that a hung chunk crosses again has moved to
`a_chunk_that_the_cache_has_no_room_for_crosses_again_for_a_second_attempt`, in which no attempt queues.

**Still open.** A straggler's chunk can be fetched for a second attempt that then never starts. That costs one chunk on the links and no answer, but the test does not allow it.
It was seen on dd5ad31b at 48 labs at once.

**Cost.** `Hold` has one more field, which older builds ignore.
