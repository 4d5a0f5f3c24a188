# A cropped job now and then never got its tiles

**Found by** the outside test of the core.

**Seen** With no fault, about one small job with `--crop` in 500 waited for ever for its model, on a busy machine.

**Cause** A download's task was woken before the change that it was to see. It could look, find nothing to do, and sleep for good.

**Fix** It is woken after the change.

**Test** `daemon/src/download.rs`, `the_fetching_task_is_woken_only_once_it_can_see_the_change`.

**Cost** None.
