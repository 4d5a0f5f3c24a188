# A node took its gateway's cache when that restarted

**Found by** an independent test of the stores.

**Seen.** After `up --node --cache DIR` and a restart of the gateway alone, the site could hold no stage, and nothing said why.

**Cause.** Both daemons were given the folder, and it belongs to the first that locks it.

**Fix.** `up` takes the gateway's folders out of the settings of the node beside it. A gateway that finds its folder locked logs that, and is not sure that it lacks anything.

**Test.** `a_cache_folder_goes_to_the_gateway_of_a_host_that_computes_too`.

**Cost.** None.
