# `debug` handed over other bytes than the job saw

**Found by** an independent test of the known limits.

**Seen.** The survey was replaced by `cp -p` with one of the same length and date, and `debug` brought the new bytes in silence.

**Cause.** A touched file was taken on trust.

**Fix.** It is held against the job's digests, and refused if it differs.

**What is left.** A job that has not saved its result has no digest of a chunk that failed, so a `chmod` and such a rewrite look the same. The chunk is then brought, and its file is named as touched.

**Test.** `debug_tells_a_chmod_from_a_rewrite_that_keeps_the_date`.

**Cost.** A done job's whole input is hashed if the chunk's file has been touched.
