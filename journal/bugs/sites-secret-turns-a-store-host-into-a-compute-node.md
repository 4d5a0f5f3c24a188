# A site's secret turned a store host into a compute node

**Found by** an independent test of the operator's tools.

**Seen.** Users' programs ran beside the results.

**Cause.** Any host that the file does not list was taken for a node.

**Fix.** A store host computes only with `--node`.

**Test.** `a_store_host_stays_one_under_a_secret_and_frees_old_scratch`.

**Cost.** None.
