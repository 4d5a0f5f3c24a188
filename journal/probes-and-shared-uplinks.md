# Probing links, and finding shared uplinks

Figures are single runs of `crates/runtime/transport/examples/traffic/run.sh` on a shared 32-core machine.

**Counting.** Rates come from the sender's `TCP_INFO`, selectively acknowledged packets included. A
receiver's count would need a message, and stalls for a round trip at every loss. With 1% loss, 28 of the 30
first estimates on `halvard.toml` were within 5%.

**The first probe** fills one link at a time until its rate stops growing, then all of a site's links at
once. On `halvard.toml` that takes 5 to 7 s and about 1 GB, against an aim of 4 s. Luanda sets the time: five
links in turn, each about six round trips of 150 ms. Sites do not take turns with each other, which would
take longer still. So under shared uplinks their probes collide and some links start at a third of their
capacity or less; traffic corrects the ones that it uses. A result well below the opposite direction's gets a
second look. Before that rule one link of 600 Mb/s was read as 132 on a busy machine.

**Shared uplinks broke the first pacer** (060fb57, `halvard-uplinks.toml`). Five links, each paced at its own
capacity, poured into luanda's 50 Mb/s. Round trips rose to 1-2 s, estimates fell to zero, luanda got 28 Mb/s,
and three sites got nothing for three seconds.

- *A token bucket for the site* was not built: it handles only the sending side, and needs an exact cap.
- *Chosen:* while an uplink at either end is nearly full, a link is paced at what it last delivered, and its
  own capacity is left alone. Links that are squeezed more accept a longer queue, which evens them out, as in
  FAST TCP. Detours are not taken when an uplink is what holds the bytes back, nor through a full site.

| `halvard-uplinks.toml` | before | after |
| --- | ---: | ---: |
| 25 MB from bergen to luanda (50 Mb/s) | 32 Mb/s | 48 Mb/s |
| wide-area bytes for that, its reverse and 200 MB to oslo | 543 MB | 254 MB |
| round trip to luanda under load | 1.0 s | 169 ms |
| all that bergen sends (1,000 Mb/s) | 991 Mb/s | 983 Mb/s |

A full uplink is shared in proportion to the links' capacities, and not equally between destinations.

**False uplinks.** A busy machine looks like one: at a load of 140, bergen was given a cap of 1,901 Mb/s on
`halvard.toml`, and kept it while sending more. Now the links must miss a third of what they carry, and a cap
is forgotten when 3% more passes steadily. A cap that binds less than that goes unnamed, and shows as lower
capacities.

**One gateway's limit looked like an uplink.** On separate machines three false uplinks were found in a small night, and two in a full-size one. Only a site's first
gateway probes, so when all its links run together they fall short at that one machine's limit. A lab with three gateways of 30 Mb/s a site shows it at once: all
three sites got an uplink of 25 to 30 Mb/s, where their gateways could move 80. Padding on every pair would tell the two apart, but needs the gateways to probe in step, and was not built.
Instead a shortfall is ignored while one of several gateways carries nearly all of the traffic, at more than half of its measured throughput. The lab then finds no false
uplink, and still finds a true one. A true uplink near one gateway's limit is now found only by the first traffic. **This has not been tried on separate machines.**

**A wrong guess.** A test then began to fail because `status` blamed the links behind full gateways. I suspected this rule and took it out (e55052b), and the test went on failing.
Such links are measured at what the gateways let through, 74 to 84 Mb/s against 78 to 84, so the two limits tie. I did not find which commit tipped it.
`status` now names the gateways in such a tie, and the rule is back.

## On a starved machine, probes spoilt a broadcast's 1.05

Pinned to two cores, `a_large_broadcast_enters_each_site_once` once counted 1.083 copies of 100 MB (a96884f). With two such labs on
each pair of cores of a busy machine, where the call took 10 to 33 s, 8 of 24 runs brought 105 to 116 MB into some site.

I first suspected the lab's start-up traffic, or pieces asked for twice. The counters showed nothing before the call, and a log line in the
prober settled it. Of the 18 runs that had the line, the seven with 105 MB or more each had a probe during the call; the other eleven had none, and brought 102 to 104.
Starved first probes had read 20 to 50 Mb/s on links of 200 and 400. The broadcast then set off the two rules that correct such readings: the second look
at a link whose other direction has proved faster, and the retry of a busy link. Each cost 3 to 14 MB of padding.

| option | why, or why not |
| --- | --- |
| count without the padding | The bound is on the lab's own counters, so the test would be weaker. |
| no repeated probes while an MPI job runs | Not built. A job of days would never see an unused link recover. |
| padding only up to a fiftieth of the real bytes carried | Not built. A low estimate would stand for a minute, and a link that the plan avoids would never earn a probe. |
| probe with the broadcast's own pieces | My first choice, and wrong: its window already holds 80 ms more than the link, and so presses it. A starved sender just cannot fill it. |
| the second look belongs to the first measurement, and retries come once in two minutes while an MPI job runs | Chosen. A night keeps its retries, and a long MPI job still sees links recover. |

Two labs on each of six pairs of cores, on a busy machine; 100 MB, and the site that most entered:

| | runs | 105 MB or more | worst | the call's median |
| --- | ---: | ---: | ---: | ---: |
| a96884f | 48 | 10 | 124 MB | 12.7 s |
| cbc7e96 | 48 | 0 | 103 MB | 13.0 s |

I feared that `uplinks` needed the late second looks, since its first probes collide. In turn, on a shared machine, it took 1.051, 1.058
and 1.050 floors with them, and 1.052, 1.047 and 1.046 without. A broadcast that meets one of the rationed retries can still bring in more than 1.05.

## Two faults in one test of a capped link

- **A cap of 10 Mb/s was read as 15**, on 2 cores and on 32. I had blamed a late sender's burst. But a frame of padding takes 26 ms at that rate, and three
  in a window of 50 ms make 15.7 Mb/s. Smaller frames would only shrink the error, so the estimate is now held to the cap.
- **A megabyte crossed the relay during a direct transfer**, in one of nine runs of all the tests on two cores. I expected another retry, and a log line showed none. In one of 156
  further runs, 1.0 MB came in the first 0.4 s and 680 bytes after: it was the last probe's padding, still in the sockets. The sender cannot see those
  of the far side, so the links now count as measured half a second later. In 624 runs the most was then 826 bytes.

## A peak that never passed

A site with an uplink of 30 Mb/s went without it in about one run of 24, even after 20 s in which both of its links were plainly squeezed.

Three guesses were wrong: that the job was too short (80 MB failed as often as 16), that the links' bests had been measured while both were full
(giving each a job alone made it worse), and that the probes run together for too short a time. The last is true in a quarter of the runs,
but traffic should then show the uplink.

Logging every condition of the finder at every tick showed the cause. An uplink must carry nearly the most that has ever passed. But links *into* a site
are reported by their far ends, four times a second and not in step. When one probe ended and another began, an old 29 Mb/s was added to a
new 12. That made a peak of 37 to 44 in five runs of 24, and nothing could ever reach four fifths of it. The same sums could make a true uplink be forgotten.

| option | |
| --- | --- |
| Let the peak fade | The uplink stays hidden until it has, and a starved machine's dip later passes for an uplink. Not built. |
| **An inbound total counts only once it has outlasted two reports** | Chosen. Outbound rates are the gateway's own, and count at once. |

With this change alone, the test passed 120 runs of 120 at loads of 100 to 260, with a single job of 16 MB as its only chance.
