# A new gateway withheld its outputs from an earlier scheduler

**Found by** the test of the rolling upgrade, in 5 of 8 runs.

**Seen** A job stood still with all its chunks computed. The fix of [a lone site's empty outputs](first-full-output-releases-a-lone-sites-empty-ones.md) had caused it.

**Cause** A scheduler now releases a site outright only if all outputs are empty, so the gateway obeyed that only for empty ones. An earlier scheduler releases every site in that way.

**Fix** A directive shows which kind of scheduler it is from, and an earlier one's release holds for all outputs.

**Test** `upgrade`, `every_site_is_upgraded_and_one_rolled_back_under_a_running_night`.

**Cost** A directive has one more field. Until the replicas are upgraded, the cross-check is the earlier build's.
