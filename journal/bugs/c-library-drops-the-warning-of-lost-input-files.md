# The C library dropped the warning of lost input files

**Found by** the outside test of the clients.

**Seen** `gridspan_run` returned 0 on two of three files, said nothing, and recorded the shorter list.

**Cause** The library dropped a submission's warnings.

**Fix** Such a job is now [refused](purged-survey-runs-on-the-rest.md), in the code that all languages share. The other warnings go to standard error.

**Test** That of the refusal.

**Cost** None.
