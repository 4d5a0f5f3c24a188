# Finding sick parts, and going round them

A crash cost a night under a second, and a part that was slow or hung cost minutes, while `doctor` found nothing.
The cause was one: only heartbeats said who was well, and a process with a hung disk sends them on time.

## First the faults

They are events of the workload format (`blip`, `sick`), so the lab, the benchmark and the simulator all have them.

| for a sick disk in the lab | why, or why not |
| --- | --- |
| a FUSE file system under every host | not built: every lab would pay for it, also when healthy |
| a device-mapper delay, or cgroups' limits | need root and a block device, and a lab in memory has neither |
| the library that the fault campaigns already preload | chosen. Mapped files and raw system calls escape it |

A gateway is cut from its nodes by a wrong hardware address for them. A `blackhole` route would tell the sender at once, which
a real firewall does not.

## What each cost, simulated

`night` at shrink 20 and thin 20, with the fault from 20 s on. A calm night takes 69.6 s. Seconds, one seed:

| sick part | before | after |
| --- | ---: | ---: |
| the holder's leader: its mount hangs | 86.9 | 69.9 |
| the holder's other gateway: its mount gives 16 Mb/s | 76.9 | 69.6 |
| the holder's leader gets a twentieth of a processor | 248.1 | 71.5 |
| the scheduler does | 266.0 | 69.8 |
| the scheduler's disk hangs | never ended | 69.8 |
| oslo's leader cannot reach its nodes | 93.4 | 71.0 |
| oslo's other gateway cannot | never ended | 71.0 |
| the holder's leader has a cable of 100 Mb/s | 71.2 | 69.7 |

The simulator assumes that a part is found after 5 s. On a lab each was named after 3 to 6 s.

## One set, known to all

| option | why, or why not |
| --- | --- |
| a timeout and a retry at each place that waits | that is what there was: 24 loops, each with its own idea of failure, and none told `doctor` |
| report to the scheduler, which tells the gateways | the scheduler may be the sick one, and routes must not wait for it |
| put the sick parts in the routing adverts | chosen. Rails, site elections, Raft's ranking, the reducers, the caches, `status` and `doctor` read one set |

Each reader asks the same question: is it sick, **and can a healthy one stand in?** So a fault that all of a site's gateways
share, such as a file server that is down, moves nothing.

## How a part is judged

Timing the real work alone was not enough. Once work has been routed round a part it has none, looks well, and gets its work back.
So each part is also given a probe. Two rules keep load from being taken for sickness: one quick probe in 3 s clears a part,
and so does a good rate of other work, by the device's or the interface's own counters.

A host cannot tell its own slow cable from its peer's, nor a lost way to its nodes from their death. So a site's gateways visit
every host and each other, and compare. A gateway never accuses itself, and one to which everybody seems slow accuses nobody.

## Wrong guesses

- **That the best of twelve round trips would show a cable's rate.** With about three cores for a lab of six sites, a calm night
  called 38 of its 41 hosts slow at some time, and gateways lost their rails. A busy processor delays a ping's first and last bytes
  alike, and a slow cable only the last. The receiver now times that spread.
- **That a tight spread proves a quick cable.** After a loss TCP hands over all the bytes at once. Three gateways of 30 Mb/s each
  took themselves for quick, and accused each other. Only a quick round trip now counts as that proof.
- **That a node can do without its mount.** It took its chunks from a gateway, but each new sandbox hung, since it shows the exports.
  Leaving them out could turn a kernel's failed read into a wrong answer, so such a host gets no chunks.
- **That a probe which does not end within one trial means a hang.** At 1 Mb/s a probe outlasts a trial, and a slow disk was called hung.
  A probe now stops at the first 32 KiB that are late.
- **That nodes kept their memory after a night.** They gave it back (4 MB were left). What filled machines near the end of a night was
  the pool of partials' pages, which stayed at its peak until the job ended: 145 MB a node, with outputs of 20 MB.

## Left as it was

A site with a single gateway has nobody to stand in for it, or to judge its cable. A leader with MPI ranks is named but stays, since
a change of leader halts them.
