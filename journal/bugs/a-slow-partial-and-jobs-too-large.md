# A slow partial, and jobs too large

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

**A dense job filled every replica with its own partials, and never ended.** The check at submission asks for room for the result and two
partials. But two that are not siblings cannot be combined, and the fixed tree may need one for each of its levels. Asking for that much
would refuse most large jobs, which never come near it. So the job now fails, with the sizes, once no voter is away and every reducer says that it holds only partials
that cannot be combined, and that the next would not fit beside them on an otherwise empty disk. A disk that something else has filled still
only makes the job wait. This is a refusal and no cure: the job could be finished if replicas fetched partials from the nodes a tile at a time.

With only that, one run in three of the new test still hung. I guessed that a full replica was leaving two siblings apart, and had it combine them:
twenty runs ended, but one took 93 s, and I looked at its disks while it waited. The replica with the siblings had refused nothing. It left them apart because the full
reducers had yet to copy them, and a reducer also waits for those ahead of it before it copies from a busy site. So now nobody waits for
a replica without room, and that replica copies the result as soon as another has made it.
