# Replacing a sound gateway's host lost a stage

**Found by** an independent test of the operator's tools.

**Seen.** The guide's steps left a one-copy stage on the old host, and `upgrade wait` said that all was well.

**Cause.** A successor shuts the old host out as it joins, and `invite` asked nothing about stages.

**Fix.** `invite` refuses to replace a running gateway of a site that may have a stage's last copy, and says to add one and dismiss the other, or to bring the cache along. [So it does for one that is down](replacing-a-gateway-that-is-down-loses-a-stage.md). `upgrade wait` names every stage that lacks a copy.

**Test.** `a_stages_only_copy_is_not_left_behind_by_a_new_host_or_a_new_cache_folder`.

**Cost.** Such an invitation counts the stages first.
