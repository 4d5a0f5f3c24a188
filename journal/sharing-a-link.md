# Sharing a link with other people

**The aim.** A competing TCP transfer keeps a third of the link or 80% of its rate alone, whichever is less. Staging and
repairs yield to it, and so can everything else if the operator says so.

**Yielding is free.** A window that follows delay shrinks behind any queue that TCP builds. That is all that spare bytes,
and `yield = true`, get. The hard part was not to starve: beside one CUBIC transfer, chunks got 4 to 16 of 200 Mb/s.

| how to hold a share | outcome |
| --- | --- |
| A Reno window as a floor, as in Compound TCP | Not built. Alone on a link it fills the buffer, and consensus waits there. |
| Compete when the queue is longer than ours could be, as in Copa | Failed. CUBIC grew exactly as fast as we retreated, so the queue stayed at 17 ms until we had nothing. And a link that falls to 4 Mb/s has a long queue of our own. |
| Try a larger window, and compete if it delivers more; then grow as TCP does | Paced packets miss most losses. In the model link we took 70%. |
| **The same trial, then aim at 45% of the link's best and back off on loss** | Kept. The bound holds however many pairs of gateways there are. |

The trial also answers a question that any controller of this kind must: if more is delivered at the *same* delay, the path has
become longer. Without that, 6 ms more of path would have cost a third of the link for good.

**A trial can be misread.** Just after a link fell to 4 Mb/s its rate was still recovering, a trial seemed to succeed, and the
second window lost 15% for seven seconds. Loss of 4% above the usual now ends it, which TCP does not keep causing.

**On a lossy link TCP builds no queue,** and its rate is inversely as the round trip. Our 6 ms of queue took it from 18 to 8 Mb/s
on a link of 5 ms. So where a link loses packets and is under 80 ms, the queue that we keep shrinks with its round trip.

## Measured

`crates/runtime/transport/examples/traffic/run.sh TOPOLOGY share`: iperf3 for 20 s after 10 s, beside two pairs of gateways with plenty to send.
1,500-byte packets, single runs, on a machine at a load of 70 to 80. The rows marked * are from before the last change, to lossy
links and to trials.

| link | TCP | alone | beside chunks | beside spare bytes |
| --- | --- | ---: | ---: | ---: |
| 200 Mb/s, 28 ms | CUBIC | 193 | 108 | 192 |
| the same with `yield = true` * | CUBIC | 192 | 192 | 192 |
| the same without * | BBR | 188 | 125 | 177 |
| 1,000 Mb/s, 5 ms * | CUBIC | 961 | 542 | 960 |
| 50 Mb/s, 150 ms | CUBIC | 48 | 37 | 48 |
| 20 Mb/s, 28 ms, 1% loss | CUBIC | 4.0 (4.6 in another run) | 3.4 | 3.3 |
| 100 Mb/s, 5 ms, 1% loss | CUBIC | 19.8 | **14.3** | **15.0** |

The last row keeps only 72%, and the one before is near 80%; the next section fixes that. **Slow:** on the long link CUBIC pushed Gridspan down to nearly nothing for ten seconds before a trial succeeded.
**Not known:** many competitors at once, and routers that manage their queues. A competitor that is there before a link is first
measured makes its best look small, and so our share too.

## Headroom on short, lossy links

TCP keeps 80% there only if the mean queue is under about 1 ms. A window that steers by the least delay needs a standing queue to
steer by, and the timers' bursts come on top. So the link must not be quite full: the pace gets a ceiling that rises by 0.5% a round and is cut by 7%.

| when to cut | outcome in the model link |
| --- | --- |
| only once a competitor shows in the rate | Not built. On a fast link such a transfer is 2% of the rate, and never shows. |
| whenever the delay is above the link's least | Failed: 695 of 1,000 Mb/s alone. Timers add an offset that looks like a queue. |
| **when the delay has risen since the last cut** | Kept. Alone 959 of 1,000 and 193 of 200; TCP keeps 83 to 96% on five links. |

On real sockets, at 100 Mb/s, 5 ms and 1% loss, CUBIC got 18.8 Mb/s alone, **17.6 beside chunks** and 17.0 beside spare bytes, while Gridspan got 70.
That is one run, at raised priority on a loaded machine. The price is about 3% of such a link when nobody else uses it.
The row for 20 Mb/s was repeated only in the model, where TCP keeps 83%.

## As an operator sees it

Whole daemons, the ordinary commands and iperf3 with CUBIC, on a link of 50 Mb/s and 28 ms. One run, of 10 s a row.

| beside | TCP, Mb/s | Gridspan alone |
| --- | ---: | ---: |
| nothing | 47.9 | |
| `gridspan stage` | 47.6 | 50 |
| a job | 28.8 | 50 |
| the same job, once the hours of a `[[cap]]` with `mbit = 30` and `yield = true` had begun | 44.0 | 31, with headers |

Repairs use the same priority as staging, and were not tried beside a transfer.

## A cap that several gateways share

A cap of 16 Mb/s let 17.8 through, and its test failed in a fresh run. Twelve runs of each version, by the emulator's count, on the busier link:

| | Mb/s |
| --- | --- |
| Each pair takes its part, from what it last heard of the others | 16.5 to 17.9 |
| What the pairs send beyond the cap is an overdraft, repaid in half a second | 16.5 to 17.2 |
| The overdraft counts whole datagrams. My guess was acknowledgements, and it was wrong | 16.7 to 17.2 |
| **It also counts the sessions that carry no bulk** | 15.6 to 16.4 |

Every gateway has a session with each gateway of the other site, and those across the rails carried 0.4 Mb/s of reports each, which nobody counted.
Fixed equal parts would need no feedback, but would leave an MPI job, which uses one rail, half of the cap or less.

## On a starved machine

At a load of about 120 on 32 cores, `lossy --mtu 1500 --tcp cubic` took 1.306 floors with headroom and 1.291 before it, one run each. The 5 ms link
was only 59% and 45% used. Late wake-ups probably look like a queue there, so a window that follows delay needs gateways that are not kept waiting.
**The night with headroom has not been timed on a quiet machine**, where it took 1.074 before.

The trials and the second window have since been replaced by [a guaranteed rate](delay-is-no-refusal.md).
