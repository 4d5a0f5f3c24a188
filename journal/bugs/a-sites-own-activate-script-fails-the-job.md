# A site's own `activate` script failed a job

**Found by** the review of the tracing of reads.

**Seen** `source /opt/venv/bin/activate` failed a job with "differs between". Tracing had caused it.

**Cause** Any file that a script spells out was taken for data, unless it was a program or had the ending of one.

**Fix** A file in an installation's `bin`, `include` or `lib` is the site's own software, and so is a header.

**Test** `jobs/reads.rs`, `a_script_may_take_in_each_sites_own_installation`.

**Cost** None.
