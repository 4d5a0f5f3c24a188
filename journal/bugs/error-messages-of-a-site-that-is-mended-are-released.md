# A mended site's error messages were released

**Found by** the review of the cross-check.

**Seen** After a licence outage of 3 s, the job was done with 8 of 36 rows.

**Cause** A sample was computed again only of outputs that were short, and it was compared only by length.

**Fix** Quick outputs are sampled too. Empty, short and other outputs each have a sample of their own, the quickest, and a repeat that differs and
takes far longer refutes it.

**Test** `a_site_that_is_mended_before_its_check_leaves_no_rubbish`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Speed: a few rightly quick chunks are computed twice. With the other fixes to the cross-check, the second run of `few-rounds` takes about 5% longer
in the simulator, the last of `few-shots` 1%, and the others as long as before.
