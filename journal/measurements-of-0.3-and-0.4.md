# Measurements of 0.3 and 0.4

Every run of those releases, with its method. [The present figures](../docs/results/performance.md) are elsewhere.

Speed is the time from submit to saved, over [the floor](../workloads/README.md). MPI's figures are with
[the collectives](../docs/design/collectives.md). Generated reports are not kept in the source. Four full-size nights' are in its history:
`git show 3f98f47:docs/results/reports/night.html`, and likewise `night-repeated`, `night-small-gateways` and `link-drop`.

Except in the next section's first part, the figures on this page are of 0.3.0 and earlier. Those of 0.4's parts are in [the journal](README.md).

## The latest full-size runs

**0.4.** One `night` ran on 73 virtual machines with 232 cores, on a new survey, with emulated links and a paced kernel. It was correct in all 500,000,000 cells.

| commit | makespan | floor | ratio | target | from the last chunk to saved | the most memory of a gateway |
| --- | --- | --- | --- | --- | --- | --- |
| 5bb76d44, with cd56c4ee reverted | **1,396.9 s** | 1,332.4 s | 1.048 | 1,400 s | 1.7 s | 436 MiB |

The near sites began after 16 to 18 s, and luanda after 58 s. The sites finished within 5.6 s of each other. Half of the gain over 0.3.0 is in the save.
One run does not show the spread: earlier nights differed by 12 s, and the best took 1,397.6 s on machines of about this size.
A first attempt on the same machines, with cd56c4ee, was [stopped because it starved luanda](the-ring-that-collapsed.md#why-it-was-taken-out-again).
Since the run, [the model's path](one-store-one-request-one-fetcher.md) has had two changes, and the uplink finder and two of the scheduler's rules have changed. The first may cost the start a few seconds.

**0.3.0.** Each run had 69 new virtual machines with 212 cores, a new survey, and [the gateways below](#the-full-size-night-on-small-gateways). The links were emulated and the kernel paced.
These are all three runs, and each was correct in all 500,000,000 cells. The two nights' commits differ only in `gridspan upgrade`.

| | commit | makespan | floor | ratio | target | simulated |
| --- | --- | --- | --- | --- | --- | --- |
| `night` | 780c888 | 1,409.1 s | 1,332.4 s | 1.058 | 1,410 s; the aim of 1,385 s is missed | 1,389 s |
| `night` | fb28481 | **1,409.5 s** | 1,332.4 s | 1.058 | the same | |
| `link-drop`, and a leader killed | 8f758b2 | **1,658.8 s** | 1,469.8 s | 1.129 | 1,590 s: **missed** | 1,595 s, without the kill |

The nights meet their target by less than a second, and are 2 and 10 s slower than the two before them. The sites finished within 5.9 and 2.8 s of each other, and the result was saved 8.4 and 9.0 s later.
No neighbour was declared silent, and no gateway took more than 786 MiB. Both were submitted while some links were still being measured.

In the first night no site computed for the first 20 s, and luanda not for 60 s. After that every slot outside luanda was busy until about 1,340 s, and the links into luanda were full. The last 60 s are the last round
of 38-second chunks and the save. So what is left to gain is in the model's arrival and in that round.

In `link-drop` the link fell to 100 Mb/s at 501 s, and bergen's links were full from then on. Delft's leader was killed at 1,610 s, and its standby led 0.6 s later. **One of delft's machines, with 90 nodes, also
vanished in the last minute or so**, which was no part of the plan and has no known cause. At 1,414 s the forecast had been 1,628 s, so the run would probably have missed its target anyway. Other machines were running
simulations beside it for 20 minutes. Next to try: [pacing each site's fetches to its quota](one-cost-model.md).

In all three, a few of bergen's nodes reported "no space left on device" at 35 to 40 s. The cause was not found.

## The full-size night on small gateways

The same night as [below](#the-full-size-night), on a new survey, now that [every gateway carries bulk](every-gateway-carries-bulk.md)
and links run over QUIC. It was [deployed](../docs/guide/lab.md#on-your-own-machines) with the steps of `scripts/deploy/host`, on 67 virtual machines with 218 cores.
The links were emulated and the kernel paced as below, with packets of up to 60,000 bytes. Settings were the defaults, so caches were on, and empty.

| | bergen | oslo | aberdeen | delft | halifax | luanda |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| gateways × cores | 3 × 4 | 3 × 4 | 2 × 4 | 2 × 4 | 2 × 2 | 2 × 2 |
| the limit that they measured, Mb/s out | 5,882 | 5,446 | 2,807 | 2,810 | 2,112 | 2,445 |
| each one's core-seconds | 862, 794, 819 | 724, 550, 506 | 758, 511 | 658, 444 | 528, 339 | 529, 375 |
| the highest peak memory, MiB | 301 | 780 | 701 | 397 | 417 | 300 |
| chunks | 17,468 | 31,706 | 10,606 | 17,541 | 11,026 | 11,653 |

The table above is of the first run. Three were started, each on new machines with a new survey. The second's result was lost before it was
read, so nothing is known of it. The third had 69 machines with 212 cores, and the same gateways.

| commit | makespan | floor | ratio | target | checked |
| --- | --- | --- | --- | --- | --- |
| 6e89c11 | 1,407.6 s | 1,332.4 s | 1.056 | 1,410 s; aim 1,385 s | correct in all 500,000,000 cells |
| 3d2fa85 | 1,399.1 s | 1,332.4 s | 1.050 | the same | the same |

| | 6e89c11 | 3d2fa85 | target |
| --- | ---: | ---: | ---: |
| from the first site's last chunk to the last site's | 3.6 s | 4.4 s | |
| from the last chunk to saved | 7.6 s | 7.6 s | |
| surveys over the wide area | 1.35 | 1.41 | |
| the most that a link resent | not counted | 1.1% | 2% |
| neighbours declared silent | not counted | 0 | 0 |
| of 30 link directions, estimated within 10% as the job began; as it ended | not counted | 27; 23 | 30: **missed** |
| the highest peak memory of a gateway | 780 MiB | 779 MiB | 1,024 MiB |
| bergen's gateways' cores for each Gb/s | 0.85 | 0.61 | 0.4: **missed** |

Both met the target, by less than the 12 s by which earlier nights differed, and neither met the aim. No site's gateways were its limit.
At 3d2fa85 every link out of bergen and into luanda ended within 10% of its rate; the worst of the others was 34% low, and carried little.
Three shared uplinks were reported at some time that do not exist. The model took 17.7 s to leave the one host that holds it, so the near
sites could not begin sooner: that is the next thing to shorten. The code has changed since in how fetches are paced.

Two rehearsals came first, on 23 machines at `--shrink 20 --thin 10`: 1.190 floors while links still ran over TCP, and 1.074 over QUIC.

### Links under a small night, on separate machines

`night --shrink 20 --thin 10` on 19 machines of 2 to 4 cores, with two gateways a site, emulated links without loss, and
60,000-byte packets. The gateways logged every tick. These are all five runs, and each was correct. The last had other machines, and processors vary twofold.

| build | floors | of 30 first estimates, under half the rate | as the job began: within 10%; the worst | most resent on a link | silences | bergen's cores for each Gb/s |
| --- | --- | --- | --- | --- | --- | --- |
| 876f060 | 1.074 | 8 | 26; 20% of the rate | 0.25% | 0 | 0.65 |
| with the model striped, and cheaper routing | 1.085 | 7 | 24; 31% | 0.38% | 0 | 0.57 |
| and probes that wait for growth to stop | 1.082 | 8 | 21; 14% | 0.37% | 0 | 0.62 |
| and that outwait a stall | 1.074 | 3 | 20; 72% | 0.46% | 0 | 0.52 |
| and that ignore the dip after it | 1.087 | 2 | 21; 70% | 0.38% | 0 | 0.71 |

The targets for resending (2%) and silences are met. In the last run, every link that the night filled was estimated within 10% once it had been filled.
**Missed:** seven directions that carried little stayed 10 to 19% low, three uplinks were found that do not exist, and the target for the processor is 0.4.

### Slow gateways, and compression

At 1781317, in the lab at `--shrink 20 --thin 10`, one lab at a time on 32 cores (AMD EPYC). These are all the runs, and each was correct.

| workload | floors | target | bergen's first start | surveys over the wide area |
| --- | --- | --- | --- | --- |
| `night` | 1.055 | 1.10 | 0.6 s | 1.34 |
| `night --gateways 3 --gateway-mbit 1000` | 1.077, 1.080 | 1.07: **missed** | 2.1, 1.6 s | 1.37, 1.39 |
| the same, and a gateway that does not lead bergen is killed for good at 30 s | 1.077 | | 1.7 s | 1.41 |

Slow gateways cost 1.5 s of 72, and the miss is 0.6 s. Most of it seems to be the start, where the model passes through the leader's gateway alone.
The model [is now striped](every-gateway-carries-bulk.md#striping-the-model) where that is so. These runs are from before that.

[Compression](compressing-shots.md) is in no other figure here, since the other surveys are random bytes. `compressible.toml` is the night with samples that
shrink by 1.23. In one run it took 1.036 of the uncompressed floor against the night's 1.055, and 1.18 surveys crossed.
Luanda, whose links bind, computed 1,331 chunks against 1,152.

## The full-size night

3,000 node processes, 400 GB of real files, a 2 GB model and a 2 GB image, with nothing shrunk or thinned.

- **Real:** 65 virtual machines with 233 cores (237 in the last four runs), their disks, TCP and TLS. The survey lay on the disks of
  22 machines at bergen, in stripes of 1.8 GB, each visible to its own machine alone. The other 26 compute
  machines ran 87 to 109 nodes each. Every gateway and replica had a machine to itself.
- **Emulated:** the links, shaped to `halvard.toml` between the machines. Packets were up to 60,000 bytes,
  and went through tunnels that used the machines' own cores.
- **Paced:** the kernel reads its chunk, writes its 20 MB window, and sleeps out its cost.

The consortium was started as [the operator's guide](../docs/guide/operating.md) says, with `init`, `invite` and `join`
and default settings. Nodes had `--kernel-env` with their site's `GRIDSPAN_LAB_SPEED`. Then:

```sh
gridspan bench generate workloads/night.toml --seed 20270104 --part K/220 --dir /srv/survey  # ten parts a machine
gridspan bench job   workloads/night.toml --seed 20270104 --dir /srv/survey --output image.bin
gridspan bench check workloads/night.toml --seed 20270104 --result image.bin
```

These are all the full-size runs with one working gateway a site, in order. Each was correct. All but the last
were on the same data, and gave the same digest of all 500,000,000 cells.

| | commit | makespan | floor | ratio | target | simulated |
| --- | --- | --- | --- | --- | --- | --- |
| `night` | d6f3cb3 | 1,420.6 s | 1,332.4 s | 1.066 | 1,500 s; aim 1,440 s | 1,387 s |
| `link-drop`, and a leader killed | 3c0605a with the change of 7a06252 | 1,617.9 s | 1,469.8 s | 1.101 | 1,690 s | 1,572 s |
| `night` | 4d756e2 | 1,401.8 s | 1,332.4 s | 1.052 | 1,500 s; aim 1,440 s | 1,387 s |
| `night` | 2e9186c | 1,409.1 s | 1,332.4 s | 1.058 | 1,500 s; aim 1,440 s | not run |
| `link-drop`, and a leader killed | 2e9186c | **1,632.6 s** | 1,469.8 s | 1.111 | 1,690 s | not run |
| `night` | 4d79123 | **1,397.6 s** | 1,332.4 s | 1.049 | 1,500 s; aim 1,440 s | not run |
| `night`, on a new seed | 303789c | **1,564.9 s** | 1,332.4 s | 1.175 | 1,500 s: **missed** | not run |

In the last, which also survived a power cut and the loss of bergen, bergen's gateway machine carried only 1,748 of its links' 2,350 Mb/s while the
second gateway stood idle. That led to [the design above](#the-full-size-night-on-small-gateways).

In each `link-drop`, the link from bergen to oslo dropped to 100 Mb/s at 500 s, and delft's leader was killed when
about 99,000 chunks had been computed. Its standby led 0.5 s later. The simulator, which left that kill out,
was 2.4%, 2.8% and 1.1% too hopeful.

### The repeated night

Each commit had new machines, whose speeds vary, so the 12 s of spread among the nights at 4d756e2, 2e9186c and 4d79123 need not be the code's. Each run had fresh daemons and empty
data folders. The code has changed since 4d79123 only in [when a late chunk is run again](a-chunk-that-never-ends.md), and in how that code is arranged. **The full size was not repeated for that.**
At 13e91c0 the simulator's full-size night still takes 1,387 s, and [3,000 nodes on the lab](#three-thousand-nodes) take 1.046 floors.

At 4d79123 all six sites finished within 1.4 s, and the result was saved 5.8 s later. By the report's samples, 1.28
surveys crossed the wide area. At 2e9186c that was 1.37 and 1.39, and luanda finished 6 s after any other site.
No daemon died by itself. The only warnings were delft's nodes', of their killed leader.

**Every gateway kept its memory bound of 1,024 MiB**, as at 4d756e2. The first two runs had broken it, with 3,940 MiB at bergen and 1,303 MiB at
aberdeen, before it was made to hold (db9c79a). No standby passed 140 MiB, except delft's, with 156 once it led.

| the leader's peak memory (`VmHWM`), MiB | bergen | oslo | aberdeen | delft | halifax | luanda |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `night`, 4d79123 | 673 | 764 | 648 | 283 | 355 | 251 |
| `night`, 2e9186c | **790** | 756 | 647 | 650 | 353 | 262 |
| `link-drop`, 2e9186c | 762 | 756 | 664 | 329 | 327 | 254 |

Bergen's gateway used 0.94, 0.79 and 0.72 core in these: about 0.48, 0.39 and 0.43 for each Gb/s of its wide-area traffic (target 0.5;
0.50 at 4d756e2). The busiest replica used 0.064, 0.080 and 0.097 core (target 0.1).

### The first two runs

Three rehearsals came first, on 13 machines at `--shrink 20 --thin 10`: `night` at 1.068, `link-drop` at 1.092, and
`night` with a 2 GB model and image at 1.190. The last showed a bug: luanda got the model, and never a chunk.

![Each site's progress in the two runs](../docs/images/progress.png)

**Where the first night's 88 s above the floor went.** About 25 s at the start: the model takes 10 s to reach the near
sites, and the first round of chunks, 10 GB, another 40 s to leave bergen. About 25 s as the nodes finish
their last 38-second chunks, and 9 s more for luanda's. About 22 s because luanda's links carried 253 of their
300 Mb/s. And 5.7 s from the last chunk to saved. The first, second and fourth are estimates from the report's samples.
Around 800 s a third of oslo's nodes were idle for a short while; the cause was not found, and the repeated night shows no such dip.

| site | `night`: chunks | first start | finish | nodes busy | `link-drop`: chunks | finish | nodes busy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| bergen | 17,906 | 16 s | 1,406 s | 96% | 20,622 | 1,611 s | 97% |
| oslo | 31,796 | 11 s | 1,406 s | 95% | 24,689 | 1,606 s | 65% |
| aberdeen | 10,724 | 12 s | 1,403 s | 96% | 12,361 | 1,609 s | 97% |
| delft | 17,604 | 14 s | 1,407 s | 95% | 18,979 | 1,609 s | 90% |
| halifax | 11,136 | 20 s | 1,405 s | 95% | 12,825 | 1,610 s | 96% |
| luanda | 10,834 | 61 s | 1,415 s | 64% | 10,524 | 1,608 s | 54% |

**Each link**, as the gateways counted it: the mean over the run in Mb/s, and the model's MB in the night, forth
and back. In all, 1.29 and 1.41 times the survey crossed the wide area. Each site received the model exactly once.

| link | rate | `night` | `link-drop` | the model |
| --- | ---: | --- | --- | --- |
| bergen, oslo | 1,000 | 920 / 7 | 368 / under 5 | 998 / 0 |
| bergen, aberdeen | 1,000 | 687 / 20 | 951 / 21 | 816 / 0 |
| bergen, delft | 200 | 189 / 5 | 195 / 8 | 266 / 0 |
| bergen, halifax | 100 | 82 / under 5 | 93 / under 5 | 229 / 0 |
| bergen, luanda | 50 | 42 / under 5 | 46 / under 5 | 246 / 0 |
| oslo, aberdeen | 300 | 23 / 39 | 9 / 202 | 348 / 323 |
| oslo, delft | 600 | 136 / 31 | 44 / 105 | 777 / 527 |
| oslo, halifax | 100 | 46 / under 5 | 12 / 13 | 232 / 98 |
| oslo, luanda | 50 | 43 / under 5 | 39 / 5 | 366 / 55 |
| aberdeen, delft | 1,000 | 202 / 53 | 292 / 39 | 788 / 667 |
| aberdeen, halifax | 400 | 172 / under 5 | 167 / 8 | 955 / 113 |
| aberdeen, luanda | 50 | 42 / under 5 | 41 / under 5 | 359 / 56 |
| delft, halifax | 200 | 25 / under 5 | 13 / 8 | 471 / 111 |
| delft, luanda | 100 | 84 / under 5 | 73 / under 5 | 697 / 58 |
| halifax, luanda | 50 | 42 / under 5 | 30 / under 5 | 331 / 114 |

**The busiest machine** was bergen's gateway. Its 8 cores were 36% busy in the night and 52% at the peak, most of that
in the tunnels; the gateway itself used 0.82 core. No compute machine passed 74% or 1.6 GB.

Estimates of the thin, long links read up to twice too high here (luanda's 1.5 to 2.0 times in the later runs), after bursts of loss. The plan then overrates
luanda, and corrects itself by moving chunks. What to try next, in order: those estimates and that loss; a first
round that serves the fastest nodes first; and letting the home site's nodes read their chunks without the gateway.

### Time against nodes

![Time against nodes](../docs/images/nodes.png)

The same links and survey, with every site's nodes scaled alike: `scripts/plot nodes night.html`. Up to
3,000 nodes the time falls almost in proportion; beyond that bergen's links bind, and only its own nodes help. For
16 sites, 10,000 nodes and 4 TB (1.012 times the floor), and for what gives out at 100,000, see [the simulator](../docs/design/simulator.md).


## Shrunk nights on one machine

Everything from here on was measured at **13e91c0**, unless it names another commit. It ran in [the lab](../docs/guide/lab.md), on a virtual machine of 32 cores
(Intel Xeon), with the lab's files in memory. The processes, sockets and TLS are real, the links are emulated, and the kernels
sleep out their costs. A figure is the makespan over the floor, at `--shrink 20 --thin 10` unless it says
otherwise. Every run has a new seed, and none is left out. The machine's host had other tenants, so
figures that depend on the processor vary from hour to hour.

`scripts/compare` builds the commits that it is given, runs them in turn, and prints a line for each run.

**Missed:** [most of the workloads' targets](#every-workload-against-its-target); [the gateway's half core for each Gb/s](#costs), with 3,000 nodes on the lab and where little crosses the wide area;
[an idle node's 15 MB](#3000-nodes-at-rest); [the share of a user with priority](#20-jobs-at-once); and [`xargs`'s time with short chunks](#against-xargs--p).

### Every workload against its target

At **fb28481**, on 32 cores (Intel Xeon) with two labs at once and nothing else. Every result was correct, every event fired, and no daemon crashed. **All seven targets are missed.**

| workload | runs | median | target | at 55cbca6 |
| --- | --- | ---: | ---: | ---: |
| `night` | 1.068, 1.057, 1.067 | **1.067** | 1.045 | 1.054 |
| `uplinks` | 1.053, 1.054, 1.053 | **1.053** | 1.05 | 1.052 |
| `leader-death` | 1.065, 1.062, 1.072 | **1.065** | 1.05 | 1.063 |
| `link-drop` | 1.102, 1.079, 1.080 | **1.080** | 1.06 | 1.078 |
| `wide-aperture` | 1.113, 1.120, 1.122 | **1.120** | 1.08 | 1.113 |
| `bad-night` | 1.166, 1.149, 1.124 | **1.149** | 1.12 | 1.157 |
| `dense`, thin 50 | 1.152, 1.129, 1.144 | **1.144** | 1.10 | 1.135 |

`night` is 0.9 s slower than at 55cbca6. The two commits were not timed in turn or on one machine, so that may or may not be the code. Nor has this commit been timed in turn with the first version or 303789c.

At **55cbca6**, on 32 cores (AMD EPYC), with **two labs running at once**; `many-cores` and the queue ran alone. That commit is from before the
encoding of 0.2.0 and the last changes to the scheduler and to reading ahead, which are therefore not timed here.
Each workload ran three times. Every result was correct, every event fired, and no daemon crashed.

| workload | runs | median | target | |
| --- | --- | ---: | ---: | --- |
| `night` | 1.092, 1.052, 1.054 | **1.054** | 1.045 | **missed** by 0.009 |
| `uplinks` | 1.072, 1.048, 1.052 | **1.052** | 1.05 | **missed** by 0.002 |
| `leader-death` | 1.065, 1.057, 1.063 | **1.063** | 1.05 | **missed** by 0.013 |
| `link-drop` | 1.075, 1.078, 1.087 | **1.078** | 1.06 | **missed** by 0.018 |
| `wide-aperture` | 1.113, 1.113, 1.115 | **1.113** | 1.08 | **missed** by 0.033 |
| `bad-night` | 1.163, 1.139, 1.157 | **1.157** | 1.12 | **missed** by 0.037 |
| `dense`, thin 50 | 1.135, 1.121, 1.143 | **1.135** | 1.10 | **missed** by 0.035 |
| `many-cores`, thin 100 | 1.123, 1.120, 1.119 | **1.120** | 1.11 | **missed** by 0.010 |
| `salt`, thin 50, first run | 1.053, 1.065, 1.063 | **1.063** | 1.15 | met |
| `salt`, second run | 1.042, 1.056, 1.042 | **1.042** | 1.10 | met |
| `long-shots`, shrink 50 | 1.037, 1.039, 1.041 | **1.039** | 1.06 | met |
| `lossy --mtu 1500 --tcp cubic` | 1.146, 1.108, 1.096 | **1.108** | 1.10 | **missed** by 0.008 |
| `night --gateways 3 --gateway-mbit 1000` | 1.073, 1.071, 1.061 | **1.071** | 1.07 | **missed** by 0.001 |
| `remigration`, first run | 1.077, 1.072, 1.082 | **1.077** | 1.07 | **missed** by 0.007 |
| its second, over the warm floor | 1.265, 1.271, 1.249 | **1.265** |  |  |
| its third | 1.137, 1.155, 1.152 | **1.152** |  |  |
| its fourth | 1.105, 1.112, 1.119 | **1.112** |  |  |
| its fifth | 1.111, 1.113, 1.118 | **1.113** |  |  |
| its sixth | 1.107, 1.107, 1.119 | **1.107** | 1.15 | met |
| its first after `--stage`, over the warm floor | 1.113, 1.113, 1.112 | **1.113** | 1.15 | met |

**Eleven of the sixteen targets are missed.** The first runs of `night` and `uplinks` were the machine's first, and started 1.4 to 1.7 s later than the others.
Staging took 85 s each time. The sixth `remigration` put 0.10 to 0.11 surveys on the wide area. The survey was in memory, so every run includes
[hashing it twice](hashing-beside-the-job.md).

In three runs of [the queue](#20-jobs-at-once), the user with priority had 0.391, 0.390 and 0.390 of the chunks, for a fair share of 0.4. Small jobs behind a
night started after 1.55, **2.92**, 1.72; 1.70, **2.64**, 1.43; and 1.86, **2.28**, 1.75 chunk times, so one in each run **missed** the target of 2.
The time of all 20 jobs was not kept.

With the new encoding and those last changes (7bff069), two runs of `night`, alone, took 1.052 and 1.052. Both were correct.

### Real against simulated

At 876f060, on 32 cores (AMD EPYC), **one run each**, all correct. [The journal](real-against-simulated.md) explains the gaps.

| workload | real | simulated | surveys on the wide area | last chunk to saved |
| --- | ---: | ---: | ---: | ---: |
| `night` | 1.066 | 1.046 | 1.36 | 0.18 s |
| `uplinks` | 1.050 | 1.041 | 0.75 | 0.25 s |
| `leader-death` | 1.062 | 1.051 | 1.41 | 0.56 s |
| `link-drop` | 1.070 | 1.081 | 1.48 | 0.24 s |
| `wide-aperture` | 1.114 | 1.105 | 1.49 | 0.38 s |
| `bad-night` | 1.164 | 1.145 | 1.25 | 0.27 s |
| `dense`, thin 50 | 1.165 | 1.134 | 1.77 | 1.27 s |
| `salt`, thin 50, first and second run | 1.051, 1.034 | 1.035, 1.023 | 0.66 in the second | 0.54 s |
| `long-shots`, shrink 50 | 1.046 | 1.042 | 1.93 | 0.69 s |
| `many-cores`, thin 100; the emulator was 2.3 ms late | 1.178 | 1.116 | 1.37 | 0.25 s |
| `lossy --mtu 1500 --tcp cubic` | 1.074 | | 1.71 | 0.19 s |

### Seven workloads, against the first version

```sh
make build && scripts/install-packages demo test
scripts/compare -c 2729474 -c 13e91c0 -j 2 \
    workloads/{night,link-drop,wide-aperture,bad-night,uplinks,leader-death}".toml --shrink 20 --thin 10" \
    "workloads/dense.toml --shrink 20 --thin 50"
```

The two versions took turns on 30 cores, two labs at once. All 42 runs were correct, with all their events fired.

| workload | target | 13e91c0: runs | median | first version: runs | median |
| --- | --- | --- | --- | --- | --- |
| night | 1.10 | 1.050, 1.051, 1.053 | **1.051** | 1.062, 1.057, 1.062 | 1.062 |
| link-drop | 1.12 | 1.075, 1.073, 1.073 | **1.073** | 1.128, 1.125, 1.131 | 1.128 |
| uplinks | 1.12 | 1.052, 1.052, 1.061 | **1.052** | 1.075, 1.075, 1.082 | 1.075 |
| wide-aperture | 1.15 | 1.107, 1.109, 1.113 | **1.109** | 1.139, 1.152, 1.127 | 1.139 |
| leader-death | 1.25 | 1.059, 1.064, 1.057 | **1.059** | 1.075, 1.085, 1.073 | 1.075 |
| bad-night | 1.25 | 1.200, 1.169, 1.172 | **1.172** | 1.274, 1.365, 1.355 | 1.355 |
| dense, at `--thin 50` | 1.25 | 1.150, 1.179, 1.158 | **1.158** | 1.252, 1.276, 1.276 | 1.276 |

Every run meets its target, and beats the first version's best. [That version](first-version.md) already had the flow plan, so on
`night` the gain is one point. In each of its `leader-death` runs daemons ended by themselves, 19 times; at 13e91c0 none did.
On the night every site computes by 3.5 to 3.6 s, against 9.1 to 9.4 s, and the sites finish within 1.2% of the makespan of each other (target 5%).

Crowding costs. With three or four labs at once (adff841, which decides the same), the medians were up to 0.04 higher, and **one run of `dense` missed**, at 1.289.

### The night under the stock MPI

```sh
scripts/compare -c 13e91c0 -c stock-mpi "workloads/night.toml --shrink 20 --thin 10"
```

A master and workers under the stock Open MPI took 156.21, 157.30 and 162.10 s, or **2.361** floors. In turn with it, Gridspan took 69.87, 69.73 and 69.80 s,
which is 44% of that. A fifth to a third of the MPI program's time follows its last chunk, in the final reduce; even its last chunk ends at 1.66 to 1.85 times the floor.

### An inversion's gradient under Dask

```sh
make inversion-against-dask
```

One step of [the inversion](../examples/inversion/README.md) is 24 shots of 1.2 MB and 0.14 s of CPU each, on twelve slots at `halvard.toml`'s six sites. The contenders took turns for
eight steps, on 32 cores at a load of 90 to 120, so the times are rough. The bytes are those of all links together, and include 0.8 MB that the idle consortium sends meanwhile.

| | first step | later steps: median (range) | MB a later step: median (range) |
| --- | --- | --- | --- |
| Gridspan, with warm kernels | 15.2 s, 99 MB | 2.56 s (1.46-3.42) | 18.4 (14.7-27.4) |
| Dask 2026.11, summed by the client | 9.5 s, 37 MB | 1.85 s (1.02-2.46) | 6.3 (5.5-8.7) |
| Dask, summed in a tree | | 2.32 s (1.17-3.55) | 6.3 (5.5-8.1) |

**Dask is faster, and sends a third of the bytes.** Gridspan copies finished work and each result to its replicas, sums in a fixed order, and uses one port a site. Dask keeps no second copy, and
needs every host to reach every other. An earlier series, in which speculative attempts still killed warm kernels, gave medians of 3.58, 2.05 and 2.68 s.

### Three thousand nodes

```sh
scripts/compare -c 13e91c0 "workloads/night.toml --shrink 10 --thin 1"
scripts/compare -c 2729474 -c 13e91c0 "workloads/night.toml --shrink 10 --thin 1"
scripts/compare -c 13e91c0 -r 1 "workloads/leader-death.toml --shrink 10 --thin 1"
```

3,000 node processes and 100,000 chunks, against a floor of 133.24 s. Each ran alone, and all were correct.

| workload | commit | over the floor | target | the source's gateway, cores |
| --- | --- | --- | --- | --- |
| night | 13e91c0 | **1.046, 1.046, 1.046** | 1.12 | 1.18, 1.17, 1.20 |
| night, in turn with the first version | 13e91c0 | **1.047, 1.048, 1.047** | 1.12 | 1.20, 1.19, 1.11 |
| night | the first version | 1.189, 1.062, 1.075 | 1.12 | 1.36, 1.30, 1.33 |
| leader-death, all five events fired | 13e91c0 | **1.049** | 1.25 | |

These runs need most of the 32 cores: on a machine that other work had filled, an earlier commit took 1.904.
On an AMD EPYC the gateway cost nearly half as much again at 2e9186c as at 7472c99, and [the cause is not found](a-gateways-memory.md).

### Nights that it has never seen

```sh
scripts/compare -c 13e91c0 -r 1 -j 3 "random:"{1..10}" --shrink 20 --thin 10"
cargo run --release -p gridspan-simulator -- night {1..10} --shrink 20 --thin 10
```

One run each, three labs at once, all correct and with all events fired. The simulator has the
same topologies and events, but its own draw of the chunks' costs. The seeds of the data are new; the ten topologies are
among the 200 on which the scheduler was tuned in the simulator.

| random: | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | median | worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| lab | 1.087 | 1.047 | 1.085 | 1.145 | 1.206 | 1.062 | 1.074 | 1.163 | 1.086 | 1.112 | **1.086** | **1.206** |
| simulator | 1.084 | 1.039 | 1.075 | 1.139 | 1.154 | 1.052 | 1.069 | 1.171 | 1.077 | 1.096 | 1.081 | 1.171 |

The aim, a median of 1.10, is met. It was missed once, at 2e9186c (1.123, and 1.631 at worst), while the machine's cores were waiting for their host.

These runs predate the cost model. With it, the simulator's median over 200 nights that were not used for tuning is
1.064 and its worst 1.391 ([its guide](../docs/design/simulator.md)). [The journal](one-cost-model.md) has the
simulated figures for `salt`, `long-shots` and `many-cores`.

Night 5 is bound by its links. In a run at 5fab398, which took 1.228, four of the thin links that carried
most were only 62% to 84% used. In 4, the last site could not start before 10.4 s.

### Costs

From the runs above.

| on the night | measured | target | |
| --- | --- | --- | --- |
| wide-area bytes over the survey | 1.29–1.31 | 1.4 | met |
| the source's gateway, cores for each Gb/s | 0.36–0.42; 0.51–0.61 at a96884f. [It varies with the host](a-gateways-memory.md) | 0.5 | met, but not in every round |
| the same with 3,000 nodes | 0.55–0.60 | 0.5 | **missed** |
| a gateway's peak memory | 552–561 MiB; 628 with 3,000 nodes | 1 GiB | met |
| the busiest replica with 3,000 nodes | 0.059–0.067 core | 0.1 | met |

The Gb/s are the site's wide-area traffic, both ways. A gateway also feeds its own site's nodes, which is not
counted, so where little crosses the wide area the figure is worse: 0.54–0.57 for each Gb/s on `uplinks`, and over 0.5 on eight of the ten random nights
(at worst 0.37 core for 0.13 Gb/s). With a machine to itself, in the full-size night, the source's gateway meets the target; luanda's (0.51 to 0.84) does not.

The trade-offs behind these figures are in [Shares, three ways](shares-three-ways.md).

## An MPI job's folder

`scripts/time-folder 2` at fb28481: 60 ranks on `halvard.toml` and a file of 200 MB, on an idle machine of 32 cores. A time limit cut off the second run's write.

| | the runs, s | against, s | ratio | target |
| --- | --- | --- | --- | --- |
| all ranks read one file | 6.40, 6.39 | its broadcast: 5.89, 5.93 | 1.09, 1.08 | 1.3 |
| all write one file, and rank 0 reads it | 1.80 | its gather: 1.44 | 1.24 | 1.5 |
| a solver that saves its state, at one site | 5.27, 5.27 | on the node's own disk: 4.86, 5.61 | **1.08**, 0.94 | 1.05: within the noise |
| its writing and reading alone | 0.183, 0.212 | 0.012, 0.011 | **15, 19** | 1.05: **missed** |

The file entered each site 1.03 times, and under 4 MB entered in the next job. A rank that read a tenth of it brought in 31 MB. None of 2,000 opens was slow enough to have crossed a link.
In the last row every call goes through FUSE and the job's log, where the disk's only reaches the page cache. Next to try is FUSE's passthrough for jobs on one node.

## One survey, six times

`remigration` runs one survey six times with a new model each time, on nodes so fast that the links bind. Its floor
is 797 s at full size, and its warm floor, with the survey already in place, 338 s. Kernels are paced, and every
run's result was correct.

**On one machine** of 32 cores at 6e89c11, at shrink 20 and thin 10 with 9,000-byte packets, on new seeds:

| run | over | three series | wide area, in surveys |
| --- | --- | --- | --- |
| first | the floor | 1.057, 1.063, 1.063 | 0.98 |
| second | the warm floor | 1.187, 1.200, 1.192 | 0.56 to 0.57 |
| third | the warm floor | 1.126, 1.144, 1.150 | 0.19 |
| sixth | the warm floor | 1.117, 1.131, 1.125 | 0.135 to 0.148 |
| first, after `stage` | the warm floor | 1.178, 1.119 (two runs only) | 0.200, 0.194 |

The two staged runs shared the machine: the slower was timed while the other lab was still staging. Staging took
120 s, three cold runs' time, because shares by slots send 22% of the survey over luanda's thin links. In the sixth run luanda
still computes 10.6% of the chunks, where the floor gives it 13.5%.
The other sites start after 0.5 to 1.5 s, and their kernels are busy for about 90% of the run.

**On 24 separate machines** with 117 cores in all, at shrink 10 and thin 10 with 60,000-byte packets. The survey's
40 GB filled its two hosts' disks. Each series was run once, on a merge of the cost model and QUIC made just before
they landed, which still seeded the model slowly (fixed in 5890ac7). Processors there vary twofold.

| caches | first, over the floor | later runs, over the warm floor |
| --- | --- | --- |
| with room to spare | 1.080 | 1.309, 1.203, 1.172, 1.163, 1.159 |
| half of each site's share | 1.082 | 1.643, 1.507, 1.494 (four runs) |

Two more runs there at about aa9904c, after an unfinished `stage` and a restart of every daemon, took 1.157 and 1.177.
No gateway took more than 640 MiB of its 1,024. In the simulator at shrink 20, half-size caches give 1.51 in the sixth run.

**With warming between jobs**, at a67bf08 with spare bytes relayed, on 32 cores of a shared host: staging took 85 and 103 s, and
the first run after it 1.251 and 1.143 warm floors. One series took 1.086 floors, and then 1.285 and 1.204 warm floors, with
no pause between its runs. In the simulator a pause of 30 s brings the second run to 1.06.
[The journal](warming-between-jobs.md) has the rest.

Caching does not slow a cold night: [the journal](a-cache-that-asks-first.md) has the figures.

## Many jobs, many nights, and 3,000 idle nodes

Each is one run, with a new seed. The queue, the 30 nights and the gateway's memory had 14 cores, beside another lab. Every result was correct.

### 20 jobs at once

`gridspan bench queue workloads/night.toml --shrink 100 --thin 50`: four users at four sites queue five
jobs each, and one user has priority 1. Each job is a tenth of the night, held at its user's site.

| | measured | target |
| --- | --- | --- |
| all 20, over the sum of their floors | 1.056 (28.15 s) | 1.10 |
| the same, over the floor of all their chunks as one job | 1.061 | |
| shares of the three ordinary users, while all had work | 0.235, 0.248, 0.216 | 0.2 each |
| share of the user with priority | **0.301** | 0.4 |
| a small job starts behind its user's night, in chunk times | 1.01, 1.06, 0.94 | 2 |

The user with priority **misses** its share: it got 1.3 times as much as the others, and should get twice as much.

The scheduler now corrects the weights by what each user has lacked. The simulator gives 1.93 to 1.97 times for this queue.
With a fifth of the bytes on links a fifth as fast, which a busy machine can carry, three real runs gave 1.89, 1.89 and 1.93.
At full size it has been run only on a machine so overloaded that slots stood idle, and there it gave 1.17 and 1.24.

### A site leader's load, and overload

At 005d568, timed in the simulator, a leader's decisions for 24,000 slots that finish 2,000 chunks a second took 10% of
a core with 750 nodes, and 21% with 24,000. The daemon's own work on their messages is not in that.

A review is spread over many events. With 24,000 nodes two events took over 4 ms: 5 ms at a job's start and 13 ms at its end.

`salt` at shrink 20 and thin 10, on real processes confined to six busy cores, took 2.6 floors and put 1.44 surveys on the
links, against a target of 1.5. At shrink 80 and 160 it took 4.5 and 5.9 floors, and 1.44 and 1.40 surveys. Each is one run.
[The journal](shares-starvation-and-overload.md) has the rest.

### 30 nights with one fault each

`gridspan bench soak workloads/night.toml --shrink 200 --thin 50`. Memory is
private memory in MB, summed over the processes. The home site's gateways are never killed, so no restart hides a leak there.

| night | seconds | home gateways | 12 gateways | 60 nodes | 5 replicas | descriptors | replicas' disk, results aside |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 7.88 | 226 | 677 | 160 | 68 | 2,772 | 0.2 MB |
| 10 | 7.66 | 289 | 810 | 228 | 189 | 2,772 | 1.1 MB |
| 20 | 8.46 | 291 | 858 | 216 | 215 | 2,746 | 1.9 MB |
| 30 | 7.95 | 292 | 738 | 242 | 235 | 2,772 | 2.8 MB |

Nights 1 and 30 have the same fault. All thirty took between 7.61 and 8.99 s. Gateways and nodes keep nothing on
disk. The replicas' memory rises for about fifteen nights. The others' rises little after eight: the home gateways' by 0.1 MB a night, and a
node's by about 0.02 MB. The twelve gateways' peak was 998 MB, on night 26. Each replica's disk grows by 18 KB a night.

### 3,000 nodes at rest

```sh
sed 's/gb = 400/gb = 40/' workloads/night.toml > workloads/tenth.toml
gridspan bench idle workloads/tenth.toml --shrink 20
```

| | at first | after all nodes reconnected | after a job | target |
| --- | --- | --- | --- | --- |
| the largest node, resident (private) MB | **17.8** (1.7) | **17.9** (1.8) | **20.9** (4.4) | 15 |
| the mean node, cores | 0.00008 | 0.00021 | 0.00018 | next to none |
| the busiest replica, cores | 0.017 | 0.018 | 0.035 | 0.1 |

The lab was ready after 8.4 s (target: 30). With all twelve gateways killed together, every node was back 1.6 s
after their restart. Resident memory **misses** its target, and by more than on another machine at 2e9186c (15.3 MB). About 16 MB of it are the program's pages, which a host's nodes share.

### A gateway's memory

`gridspan bench workloads/night.toml` with these options:

| | bound | the source's gateway | the largest other | over the floor |
| --- | --- | --- | --- | --- |
| `--shrink 50 --thin 25` | 1,024 MiB | 265 MiB | 277 MiB | 1.065 |
| `--shrink 100 --thin 50 --memory-mib 128` | 128 MiB | 82 MiB | 35 MiB | 1.147 |

See [the journal](a-gateways-memory.md) for the parts, and for what a very small bound cannot shrink.

### Against `xargs -P`

`scripts/against-xargs` runs the Kirchhoff kernel, unpaced, with all nodes at one site and replicas at three. `xargs` throws
its images away, while Gridspan sums and saves them, with its daemons on the same eight cores. Three runs each, alternately, beside a lab on other cores.
The script times the jobs, and does not check their images.

| arguments | chunks | `xargs`, s | Gridspan, s | ratio | target 1.05 |
| --- | --- | --- | --- | --- | --- |
| `8 4 3 traces:1000` | 120 of 0.8 s | 12.51, 12.59, 12.63 | 13.10, 12.79, 13.17 | 1.047, 1.016, 1.043 | met |
| `8 4 3` | 1,284 of 0.08 s, each with an image of 0.9 MB | 13.08, 13.14, 13.63 | 14.69, 14.69, 14.69 | 1.123, 1.118, 1.077 | **missed** |

Those runs had eight nodes and no sandboxes. With sandboxes, one node of eight slots, and 5,136 such short chunks (`8 16 2`), on a quiet machine:

| partials | `xargs`, s | Gridspan, s | ratio | target 1.03 | core-seconds of the node, gateways, replicas |
| --- | --- | --- | --- | --- | --- |
| in files (d071ab1) | 54.96, 53.87 | 59.12, 63.79 | 1.076, 1.184 | **missed** | 13.8, 18.3, 6.6 |
| in memory (aa21d35, before it was rebased on QUIC and on nodes that read exports themselves) | 56.17, 53.34 | 64.15, 59.96 | 1.142, 1.124 | **missed** | 9.3, 19.6, 7.2 |

The node spent 1.8 ms on a chunk, or 2% of the cores. The six gateways and three replicas, which a real consortium has on other hosts, took 6%, but about half of that is
spent at rest, and so during the runs of `xargs` too. `APART=1` gives them other cores.

The code of 925e253 (before its last rebase) ran on two virtual machines of eight cores that did nothing else. These are all ten pairs; one more on each was cut off by a time limit.

| | `xargs`, s | Gridspan, s | ratio | median; target 1.03 |
| --- | --- | --- | --- | --- |
| `8 16`: all daemons on the same cores | 51.87, 48.02, 48.06, 46.48, 41.85 | 48.98, 47.12, 49.72, 50.90, 50.20 | 0.944, 0.981, 1.034, 1.095, 1.199 | 1.034: **missed** |
| `APART=1`, `4 8`: only the node on them | 48.14, 42.02, 41.45, 41.45, 41.81 | 45.76, 44.33, 42.80, 45.37, 43.60 | 0.951, 1.055, 1.033, 1.095, 1.043 | 1.043: **missed** |

`xargs` itself varied by up to a quarter there, so these medians are rough. The node spent 1.4 to 1.6 ms on a chunk, or 2% of the cores. The rest is the job's
start and save, and in the first row the other daemons. Next to try: starting a slot's next kernel while its last output is combined.

### What a node spends on outputs

`scripts/node-cost` gives the node daemons' core-seconds for each GB that kernels write, on `wide-aperture` at shrink 20 and thin 10. One run each, at the same two commits.

| slots a node | in files | in memory | target |
| --- | ---: | ---: | --- |
| 1 | 8.84 | 4.87 | 2: **missed** |
| 32 | 3.48 | 2.19 | 1: **missed** |

With chunks in memory too, and huge pages, it was 3.11 with one slot (f6d3e41) and 1.68 with 32 (the same, before larger writes and a rebase): one run each, both correct, on a heavily loaded
machine. Both targets are still **missed**.

Thinning makes the input ten times larger beside the output. With chunks of their true size (`32 1 20 30`, at 15ca675, on a loaded machine) it was 1.25.
[The journal](partials-in-memory.md) says where the time goes.

### Small packets and loss

`gridspan bench --shrink 20 --thin 10` at b00bf26, on one idle 32-core machine with two such labs at a time. Every result
was correct. The emulator keeps up when it is about 0.2 ms late.

| | over the floor | target | the emulator was late by | bergen's gateways, cores for each Gb/s |
| --- | --- | --- | --- | --- |
| `night` | 1.056 | | 0.19 ms | **0.66**; the target is 0.4 |
| `night --mtu 1500` | 1.063 | | 0.23 ms | **0.89** |
| `lossy --mtu 1500 --tcp cubic` | 1.073, 1.072, **1.137** | 1.10 | 0.16, 0.16, 1.67 ms | 1.0 core in all |

The `lossy` runs were built to ask for no more than Linux's usual 208 KiB of socket buffer. In the third the machine
itself was kept waiting for its processors; `uplinks`, beside it, took 1.134. The journal compares
[QUIC with TCP](quic-and-one-controller.md), and has the figures for [sharing a link](sharing-a-link.md).
