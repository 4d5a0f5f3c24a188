# A power cut that damaged one log of three stopped the service

**Seen.** All three replicas ran, two on sound disks, and nothing could be fetched.

**Cause.** The two waited for an answer from the third's old identity, which had gone with its log.

**Fix.** [A damaged log still says where it ended](../gateways-vouch-for-a-disk.md#a-damaged-log-after-a-power-cut).

**Test.** `a_power_cut_that_damages_one_log_of_three_needs_no_operator`, and `a_damaged_log_shows_that_another_disk_is_old`.

**Cost.** None that is known.
