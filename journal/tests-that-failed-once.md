# Tests that failed once

Every failure of a test that anybody has seen since 4d12ccf8, with its cause. Left out are those of a change that was still being written, and that the change itself mended.

| test | seen | cause | since |
| --- | --- | --- | --- |
| `damaged_copies_are_pieced_together_over_slow_links_too` | once, at a load of 300 | **Not found.** The scheduler did not answer a fetch twice within 5 s, over full links of 10 Mb/s, and was not deposed. The stalled `ring` night ends with the same words. [The queue on the way back](the-queue-on-the-way-back.md) may be the cause. | It runs in the quiet lane. |
| `links_choked_in_mid_reduce…` | once, after 20 clean runs and one more | **Not found.** [The fix of Raft's patience](a-queue-that-the-receiver-sees.md) is not enough at 1 Mb/s. | It is a known bug again. Its sibling that kills a gateway now learns who leads before the links are choked. |
| two tests of `gridspan.Lab` | always | Nodes had begun to refuse an export above their keys, and `$TMPDIR` lay in it. | The lab puts its folder elsewhere. |
| `slow_gateways_are_named_as_the_limit` | twice, beside other labs | A known bug. | It runs alone. |
| `a_large_broadcast_enters_each_site_once` | once, with 1.021 copies | Its new bound left out the broadcast's allowance for duplicates. | The bound is 1.025. |
| `a_series_reuses_only…`, `all_leaders_are_frozen…`, `caches_rot_vanish…` | once each, at a load of 300 | Their users submit faster than a starved machine computes. The records of two show it, and the first was stopped before it left one. | They run in the quiet lane. |
| the simulator's seed 900000059 | always, once the cross-check had gone | A cancelled job had 280 MB of finished work, and its sites keep it until that is saved. Over a link of 95 Mb/s that takes longer than the 10 s allowed for tidying. | The 10 s run from the last partial's arrival. Only its author has checked that this is as strict. |
| `kernels_that_start_after_an_export_is_closed…` | once | Its kernels probed a file that then vanished, which now rightly ends a job. | It closes an export in which the job has read nothing. |
| `a_job_is_not_resumed_with_another_program…` | once | Its program lay in a `writable` folder, where nothing is watched any more. | The program lies where kernels cannot write. |
| `a_dismissed_site_keeps_a_user_of_whom…` | once | [A product bug](bugs/dismissal-of-a-site-that-the-gateway-has-not-heard-of.md). | Fixed. |
