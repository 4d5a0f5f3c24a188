# The costs of another job made quick outputs ordinary

**Found by** the outside test of the core.

**Seen** After a job in which most shots cost nothing, a site that wrote only headers got 11 of 18 shots of the next.

**Cause** A time was divided by its chunk's cost, however small. Milliseconds then passed for the usual pace, vouched for the host, and spoilt the site's mean.

**Fix** A small cost changes no pace, and such an output vouches for nothing. It is itself released only if its host has computed rightly, and has given no empty or quick output since.

**Left** A host that breaks in mid-job, and from then on gets only chunks that are said to be cheap, is not found unless it writes nothing.

**Test** `a_small_cost_excuses_a_quick_output_only_on_a_host_that_last_computed_rightly`, in `gateway/job/evidence.rs`.

**Cost** Speed: a host that gets only very cheap chunks is checked, as in a job whose costs are not known.
