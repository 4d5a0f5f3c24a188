# Usage was lost when two gateways restarted in turn

**Found by** an independent test of the guards.

**Seen.** `usage` showed 10 of 20 core-seconds, with exit 0. `usage-leaves-out-work-around-a-change-of-gateway` showed the same, and that a dismissed site vanished without a word.

**Cause.** The site's time was the greatest of the gateways' sums, which is right only if one has heard everything.

**Fix.** A node states its running totals, and gateways merge them node by node before they add them up. A silent gateway, or a site that was dismissed in or after the period, gives exit 5.

| option | against |
| --- | --- |
| Each statement is booked by one gateway | a node cannot know whether one that died has saved it |
| Keep every node's figures for good | half a million cells a day at 5,000 nodes |
| **Keep them for an hour, or a day while a partner is away** | a gateway that is away for longer is compared only by its sums |

**Test.** `usage_has_the_checks_and_all_that_each_gateway_heard_alone_or_says_that_it_may_not`, in `testing/system/tests/operator/usage.rs`, and `gateways_that_have_each_heard_other_nodes_add_up_to_all`.

**Cost.** By arithmetic, about 100 bytes for each busy node in the day's file, which is saved every 2 s and copied every 5 s. Not measured.
