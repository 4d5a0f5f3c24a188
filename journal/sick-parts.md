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

## On a real lab

`scripts/measure-sick-parts` at 274a573d: `night` at shrink 20 and thin 20, the part sick from 20 s on, one run each, every result right.
Three labs ran side by side and kept the 32 cores about nine tenths busy, so all times are a few seconds too long. The floor is 66.6 s.

| sick part | night, s | named by `status`, `doctor` after, s |
| --- | ---: | ---: |
| none (it ran first, beside the next two, and all three were slower than later runs) | 78.8 | |
| the holder's leader: hung mount | 79.6 | 5, 4 |
| oslo's leader cannot reach its nodes | 85.5 | 6, 12 |
| the holder's other gateway: slow mount (a second part was named too) | 73.8 | 5, 5 |
| oslo's leader: hung disk, with its cache | 74.5 | 4, 4 |
| the holder's leader: slow cable; starved | 74.9; 76.4 | 6, 6; 19, 25 |
| a replica: slow disk; hung disk | 74.4; 74.8 | 4, 4; 4, 4 |
| the scheduler: hung disk | 73.6 | 6, 6 |
| a host: hung mount; hung disk; slow disk | 75.9; 78.7; 75.2 | 4, 6; 4, 21; 4, 5 |
| a host: slow cable; starved | 77.3; 74.5 | 17, 17; 7, 8 |

The targets were 10 s of cost and 15 s to be named. The leader that was cut from its nodes cost 6.6 s against the calm run beside it, and
about 11 against the later runs. Three parts were named late. Afterwards, and not timed again: the processor's probe takes three naps, since
a starved process can get through one, and `doctor` reads the sick parts after it has waited for the sick host. A slow cable is probably named
late because few pings to anybody are quick on so busy a machine. TCP's own delivery rate would not depend on that, and is what to try next.

Twenty nights with new data and a blip of 3 s at a random link and time (`bench soak --fault 'link: blips'`; three labs with seven, seven and
six nights back to back) took 1.074 to 1.126 floors, with a median of 1.108. Three missed the target of 1.12. The cores were 93% busy, and the
time did not depend on where the blip fell, so one lab alone should be tried next.

## A busy leader, and too many pings

[At full size](the-third-table-at-full-size.md) a leader was replaced for a slow cable, and the verdict was withdrawn 1.5 s later. In such runs its daemon used three quarters of a core, on a machine with a fifth of its time stolen.
A ping on a new connection needs several turns of the reader, since the window opens only as it reads. So a busy daemon probably lengthens the spread too, and not only the round trip. That verdict was not reproduced.

- A pong now says how much processor time its daemon has used. Half a core at either end explains slow pings, as traffic already did.
- A member's cable must be slow for 4 s, where two visits did. That is the price of a true verdict coming about 3 s later. A compute host's verdict only names it, and is as quick as before.
- **Not built:** TCP's own rate of delivery. A shaper's burst would make a slow cable look quick in 256 kB. Stolen time as an excuse would hide every slow cable on a crowded machine for good.

The 7 to 64 GB of probes in a job were no fault: 20 visits a second with one ping each are 5 MB/s for each gateway, which is why ending slow visits early changed nothing.
Now about two visits a second to hosts have pings, and as many to members, and so does every visit to a suspect. By count, that is about 1 MB/s for a gateway that sent 5 to 7.
Each of 28 hosts gets a ping from each gateway every 14 s, so its slow cable is named later. The turns are spread evenly, since a slow ping counts only within 3 s of a quick one.
