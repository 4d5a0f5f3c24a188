# A remembered pace kept a wrong site from being compared

**Found by** the third outside test of the core.

**Seen** A site that wrote only headers ran one job alone. Later jobs gave it every chunk, and were done with 0 of 12 shots.

**Cause** Its pace left the other sites no chunks, and only sites that had been given some were asked for an output.

**Fix** A job notes that a pace was compared with nothing. The next one of several rounds then asks idle sites for an output. The pace of a site that is set aside is forgotten.

**Test** `the_pace_of_a_site_that_computed_alone_does_not_shut_the_others_out`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Speed: such a job, if its chunks take under a second, waits once for a chunk at another site. Format: measurements have one more field.
