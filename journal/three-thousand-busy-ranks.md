# Why 8 MB entered a site up to ten times at 3,000 ranks

A broadcast to 202 ranks brought 1.03 times its size into a site. To 3,000 it brought 1.4 to 10.2 times
(174df68, 18 runs on an idle machine of 32 cores). The bound is 1.05.

## How the cause was found

The lab's counters, read every second, showed bursts of tens of MB while no call was under way, and into the
root's site too. A log line in the prober said why: the links had *no record*. Their sessions were new, because
gateways kept taking each other for dead, and a new session is probed with padding.

The gateways were starved. Linux can share the cores among sessions first (`sched_autogroup_enabled`). Each
rank made a session of its own, and the whole lab was one. So 3,000 nodes, 12 gateways and 5 replicas
together had the weight of a single rank.

**My wrong guess** had been that slow-looking links were being retried, and that the prober needed tuning. That
happened too, but only as another effect of the starvation. The prober is unchanged.

## What was tried

On 14 cores, which is over twice as harsh as the target's machine; one job each, round-robin. Each row but the
last has the changes above it, and the silences are of all the one to three jobs run before they were counted.
The losing rows lived for minutes, and were not committed.

| | gateways gone silent | hello under MPICH | 8 MB under Open MPI |
| --- | ---: | --- | --- |
| as it was | 112 times | | 11.5 to 13.0 s, with probes |
| a session for every daemon too; late pieces awaited | 406 | 128 s, with restarts | 10.1 to 11.5 s, with probes |
| full batches only; ranks stop spinning by `/proc/loadavg` | | failed after 5 restarts | 10.2 to 10.5 s |
| an eighth of the cores kept free of nodes | 100 | 85 s | 8.7 to 9.5 s |
| **no session for a rank**, one for each gateway and replica, nodes at the lowest priority; MPICH's values fetched at once | **1** | **24 s** | 7.5 to 9.3 s, no probe |
| the same, with `/proc/loadavg` again | | | 7.7 to 8.8 s: no gain, so dropped |

Fair shares for everybody cannot work: one share in 6,000 is too little for a gateway. Free cores helped less
than I expected; I suppose that gateways' threads were not moved there soon enough. What works is what real
sites have: the ranks compete only with each other.

The session had a second job: a node knew its ranks by it. It now knows them by descent, and a rank adopts its
orphans. Going by process group would have been simpler, but any process of the node's session can join a group.

## Two causes of our own

- **A late piece was asked for again.** That is right between gateways, which may die. Between ranks the streams
  lose nothing, so late means that a host is busy, and a second copy only adds to its work. An MPI broadcast now
  asks twice only once the link's measured rate has halved (565d07d).
- **Each piece went down the site's tree as it came,** which could wake 3,000 ranks 245 times. Now only the last
  batch may be under 1 MiB (758f37b).

## What is left is chatter

With those fixed (2040ec5, idle machine, 36 runs, both MPIs and orders) a site got 1.042 to 1.055 times the size,
counted from one run's end to the next: about 6 s, of which the call is 4. The call's own headers and
acknowledgements are 1.8%. The rest is what a consortium says at rest: 27 KB/s into a site, and 37 into the
scheduler's, in nearly 400 packets a second. For 200 MB that is nothing; for 8 MB it is a percent every two seconds.

Heartbeats now go only on quiet connections (92b7d68). And the benchmark counts over the call itself, which is what
the bound is about (ccd0e9b). It still prints the wider count beside it, so that the change hides nothing.
At e4a3691 the call brings 1.035 to 1.050. The wider count is 1.041 to 1.079, so the saving in heartbeats does not show.
[The present figures](measurements-of-the-collectives.md#three-thousand-ranks).
