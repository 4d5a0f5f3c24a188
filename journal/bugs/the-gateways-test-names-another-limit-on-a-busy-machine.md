# `status` named the nodes as the limit where it was the gateways

**Found by** `gateways::every_gateway_brings_in_its_part_of_a_survey`, which failed once in `make test`. Its demand for the name was then run alone, and failed there too.

**Seen:** The gateways carried all that they could for five seconds, and `status` said `the nodes at north`. With eight labs at once, 3 of 8 never named the gateways, and the rest in 1 to 4 of about 12 answers.

**Cause:** A chunk's time includes reading it from a gateway, so full gateways make the nodes seem slow. And the plan counts only chunks that have yet to cross, so with some read ahead its own limit on the gateways did not bind. The load was not the cause.

**Fix:** Gateways are named if the links are *measured* to fill them, and the plan is bound by those links or by the nodes behind them. Each of 16 labs then named them in 7 to 10 answers, at a load of 87. A first attempt judged by the plan's traffic, and left 7 of 16 with none.

The expected failure, `busy-machine-hides-that-gateways-are-the-limit`, ran 32 labs at once, and demanded the name in each. That was wrong: at a load of 1,200 the jobs took 22 to 30 s, so the gateways carried a quarter of what they can, and were not the limit. It is gone.

**Test:** `gateways_that_are_all_but_full_are_named_for_what_is_measured_behind_them` in `crates/core/planner/src/tests.rs`. `every_gateway_brings_in_its_part_of_a_survey_and_they_are_named_as_the_limit` demands the name again, and no test runs alone.

**Cost:** None: only the name changes. The nodes are named as well, since their own pace is not known.
