# A chunk that failed at two sites and hung at the third was not explained

**Found by** the outside test of the known issues.

**Seen** After 100 s `status` said only that chunks were still running.

**Cause** With no finished chunk there is no measure for a hang, and the failures were not shown.

**Fix** `status` and `run` name the chunk, its last failure and `--chunk-timeout`, once the attempt has lasted 30 s.

**What is left** The job still waits. The attempt may be the sound one, at the only site that has enough memory, and nothing says how long it should take.

**Test** `status_tells_of_the_failures_of_a_chunk_that_hangs_at_the_last_site` in `testing/simulator/src/slots/blame.rs`.

**Cost** None.
