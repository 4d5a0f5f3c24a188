# Ranks cannot reach each other between sites on one loopback address

**Found by** the audit's parts `operators`, `restarts` and `leftovers`.

**Seen.** MPI jobs failed one after another with "Network is unreachable", or another error of the first message between two sites.

**Cause.** A rank's connection to a loopback address never went through the tunnel, even if that was the address of a rank at another site. The
sandbox's firewall then refused it. The lab's hosts have addresses of their own, so only sites that are tried out on one machine met it.

**Fix.** Such an address goes through the tunnel too. It was brought forward from dd5ad31b.

**Test.** `ranks_reach_each_other_between_sites_that_are_all_on_one_loopback_address`.

**Cost.** None.
