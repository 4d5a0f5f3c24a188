# A dismissed site made jobs that fit nowhere wait for ever

**Found by** the outside test of the operator's tools.

**Seen** After `dismiss d` and a change of scheduler, `--gpus 1` with no GPU and `--sites d` were accepted, and never ended.

**Cause** The log and the list of members still name the site, and a job is refused only once every site has been heard.

**Fix** The scheduler leaves dismissed sites out, there and wherever it counts nodes or slots that may come back.

**Test** `nobody_waits_for_the_nodes_of_a_site_that_was_dismissed` in `crates/core/scheduler/src/replica/tests/fit.rs`.

**Cost** None. A job that was accepted before the dismissal has [its own page](jobs-wait-for-ever-for-a-dismissed-site.md).
