# A site that had passed one check could then write nothing

**Found by** the outside test of the data paths.

**Seen** A fast site passed its cross-check, lost its licence in mid-job, and the job was done with its empty outputs.

**Cause** Trust was one flag for a whole site. It was set when nothing spoke against the site, and never taken back.

**Fix** The rule is turned round. A site's leader withholds each output until there is evidence for it (`gateway/job/evidence.rs`): it is full, took the usual
time and is of a build that has been compared, or its host has since shown that it computes rightly. The scheduler only says what is usual, hands out one
output as the reference, and holds a vote if a host differs from that. A host that fails is set aside before its work is combined, so the job goes on.

**Test** `so_is_one_that_was_rightly_quick_and_has_passed_a_check` and `a_site_that_writes_nothing_for_a_moment_leaves_no_hole`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Speed: a host whose last outputs are rightly empty or quick computes one more chunk, and a sample of its short outputs is computed twice.
In the simulator, the later runs of `few-rounds` take about 1% longer. Nodes read each output once more, in full. Availability: outputs wait for a site that is at its first chunks, and a cancel drops those that were waiting.
Format: reports, directives, inventories and fingerprints have further fields, which an earlier build ignores. The log is unchanged.
