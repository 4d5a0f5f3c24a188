# `--verify` counted one site's rubbish while the other's nodes had notice

**Found by** an independent check of clients' records.

**Seen.** The only other site's nodes had notice that their allocation would end, and two hosts of the broken site agreed. Exit 0.
The same happened in the moment after that site's ranks had ended (`verify-counts-one-sites-rubbish-as-the-others-ranks-end`).

**Cause.** A site with no slot was awaited only for a reason on a list. Four earlier fixes had each added one.

**Fix.** The burden is turned round. A site that has nodes which fit the job is awaited, whatever keeps them from it. The exceptions are its operator's word (a drain or its policy), a kernel that fails on all its nodes, and a wait that could deadlock.

**Test.** `a_second_site_whose_nodes_have_notice_is_awaited` and `a_second_site_whose_ranks_are_just_ending_is_awaited`, in the simulator's `slots/verify.rs`.

**Cost.** If the only other site has nodes and can never run the job, as when its hosts have no room for the model, the job waits where two hosts used to do. `status` names the site.
