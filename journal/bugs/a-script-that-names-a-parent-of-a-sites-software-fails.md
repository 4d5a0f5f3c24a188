# A script that named a parent of a site's software failed

**Found by** the review of the tracing of reads.

**Seen** With `SITE=/opt/site` in a script, `venv/pyvenv.cfg` below it had to be the same at every site. Tracing had caused it.

**Cause** Only the folder that was spelled out was asked whether it holds software.

**Fix** Every folder between that one and the file is asked.

**Test** `jobs/reads.rs`, `a_script_may_take_in_each_sites_own_installation`.

**Cost** None.
