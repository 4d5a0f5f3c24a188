# An uplink is hidden by a peak that never passed

**Found by** `an_uplink_is_found_through_a_gateway_that_could_carry_far_more`, which failed in about one run of 24.

**Seen.** A site with an uplink of 30 Mb/s went without it in `gridspan links`, though both of its links were plainly squeezed.

**Cause.** Links into a site are reported by their far ends, and not in step. An old rate was added to a new one, which made a peak that no real traffic
could come near. [The page on uplinks](../probes-and-shared-uplinks.md#a-peak-that-never-passed) has the wrong guesses.

**Fix.** An inbound total counts only once it has outlasted two reports. It was brought forward from dd5ad31b.

**Test.** `an_old_report_beside_a_new_one_neither_hides_an_uplink_nor_disproves_it`. The test on a lab had been loosened after it failed, to 80 MB and a wait.
It again has one job of 16 MB as its only chance.

**Cost.** None.
