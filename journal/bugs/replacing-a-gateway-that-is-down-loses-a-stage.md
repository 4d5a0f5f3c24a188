# Replacing a gateway that was down lost a stage

**Found by** the review of [the fix for a running gateway](replacing-a-sound-gateways-host-loses-a-stage.md).

**Seen.** `invite` gave an invitation for the place of a gateway that had a stage's only copy, with a warning and exit 0.

**Cause.** An invitation may be what ends an outage, so it was never refused for a gateway that was down, or when the stages could not be counted.

**Fix.** It is refused in both cases. Only the operator knows whether the successor gets the old cache, or whether that is gone for good, and says so with `--risk-stages`. That asks no scheduler. A gateway whose stages are whole elsewhere is replaced as before.

**Test.** `a_stages_only_copy_is_not_left_behind_by_a_new_host_or_a_new_cache_folder`.

**Cost.** While there is no scheduler, replacing any gateway takes the option. Without it the command tries for 30 s before it refuses.
