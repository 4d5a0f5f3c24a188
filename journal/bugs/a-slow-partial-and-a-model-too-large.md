# A slow partial, and a model too large

**A sound partial was computed again if its node needed five seconds to get it ready.** A node reports a large output before it has
taken it in, and checksums all of a partial before it sends the first byte. The gateway, or the node that was to combine it, gave that
the five seconds of any stalled transfer, and then called the partial unreadable. With outputs of a gigabyte the only kernel of a job ran twice.

A longer limit would only move the size at which this happens, and would slow the noticing of a frozen node. So the node sends
heartbeats until it is ready. It gives up if its own examination finds its disk hung, since the node that waits for the part
takes no second order for the same combine.

**A model of a terabyte was accepted on to a disk of 55 GB,** and the job waited for ever. The submitting gateway now asks all gateways
what they could hold with an empty disk, if the job's files exceed a gigabyte or its own budget. It refuses the job, with both sizes, if a site
cannot hold the files that begin there, or if no site that may compute can hold them all. Free room is not the measure, since that changes,
and a gateway that does not answer is taken to have room. Compute hosts are not asked: nodes come and go.
