# One host that wrote only a header took a lone site's job

**Found by** the review of the cross-check.

**Seen** A job at one site was done with 0 of 12 rows.

**Cause** A site waited for its other hosts only while all outputs were empty. And a quick host could finish every chunk before another had the job's
files.

**Fix** While only one site has outputs, it says in its reports whether it awaits hosts, by the rule by which sites are awaited, and the scheduler
chooses no reference until then. A quick host leaves the last chunks to hosts that are fetching the files.

**Left** The result is no longer wrong, but the vote between two hosts is tied, so the job fails although one is sound. Letting the shorter output lose
[gave wrong results](slow-error-message-outvotes-a-sound-site.md).

**Test** `a_lone_sites_outputs_wait_for_its_other_host`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Speed: a job at one site saves nothing until half of its busy hosts have given an output, or two have taken over a second. Format: findings
and fingerprints have further fields.
