# A site keeps its own accounts

## The problem

Tried as a site's administrator would, 0.4 could not say who had used Oslo's nodes. `usage` has to agree with the kernels within 2%, survive restarts,
and add neither a write of the log nor a sync to any job's path. `chunks` needs a row for every chunk, and a job's record in the log is held to 100 kB.

## Where the figures live

| | for | against |
| --- | --- | --- |
| The scheduler adds up the busy slots in reports | no new message | it samples, and counts nothing in an election or while a site is cut off |
| Nodes send numbered batches to the log, as an earlier draft did (0.45% from the kernels' own records) | it outlives a whole site | up to 2.5 entries a second from each site for as long as anything runs, in the log that every step waits for. An operator who is cut off sees nothing |
| Each node reports to its site's leader, which copies to the others | half the messages | a leader that dies may or may not have passed a batch on, so it is lost or counts twice |
| **Each node reports to all its site's gateways, and each keeps whole books** | nodes have a session with each already. No majority, and nothing crosses a link until somebody asks | a site that is down is missing from the answer, and one with a single gateway loses its past with that disk |

The first and third were rejected on paper.

A gateway's books are a column that only grows, so copies merge by taking the greater cell. Across columns, computing time is the greatest, since all hear the same nodes,
and bytes are the sum, since each carries its own. That needs no agreement between gateways. It undercounts only if every gateway has missed something different within one
quarter of an hour, and the node left before it could tell them again.

Time is booked every half second while a kernel runs. The earlier draft booked a chunk at its end, in order to show repeated work apart, and so lost all of a long chunk with its node.
A site gives the cores either way, and `chunks` shows the repeats.

In one run on real daemons, on a machine with fifteen times more work than cores, six chunks of ten seconds took 60.24 s by their own clocks and 61.23 s by the nodes': 1.6% more,
which includes each process's start and end. `usage` showed 65.47 s, since three second attempts had been started and stopped.

## `chunks`

The same statements list each attempt, and a gateway appends them to a file for the job. `largest` replaces the search for NaNs in an output that is read into memory:
if the largest is finite there is none, so it is still one pass. An output too large for memory is read once more.

## The report's bottleneck

With one site's links cut to 8 Mb/s, the report blamed "the last chunks". It showed the plan's bottleneck at the job's last moment, and by then that is always true.
To add up the plan's bottlenecks over time would name what the plan believed, and gives no cost. So each sample's idle slots are put down to a cause, from what was measured.

Simulated nights of `night.toml`, shrunk and thinned 20 times, one seed. The calm night takes 69.6 s.

| planted | really cost | the report's first cause | its figure |
| --- | --- | --- | --- |
| Oslo's links cut to 8 Mb/s from the start | 32.2 s | the links into oslo | 26.3 s |
| the same after 15 s | 24.0 s | the links into oslo | 19.6 s |
| Delft's, after 15 s | 12.4 s | the links into delft | 8.5 s |
| the survey's site's links cut to 100 Mb/s | 81.7 s | the links out of bergen | 82.9 s |
| nine tenths of Oslo's nodes killed | 22.9 s | the nodes that oslo lacked | 20.7 s |

A cut site's figure is low, probably because that site also relayed for Luanda, whose idle slots go to Luanda's own links. Each night also has 1 to 2 s
under "other jobs' shares" although there were none: a report's busy and idle slots are counted at different moments.

## Details, as of release 0.5

### Read what has been used

```text
$ gridspan usage --since 2027-01-01 --until 2027-02-01
 user       site   core time     GPU time  wide area  stored now
 ada@perth  oslo   912 h 04 min  0.0 s     310.20 GB  0 B
 bob@oslo   oslo   40 h 11 min   6 h 30 min  1.10 GB  2.00 GB
```

An operator sees everybody at their site, and their site's users everywhere. A user sees their own. `--json` and `--csv` have these fields:

| field | counts |
| --- | --- |
| `core_seconds`, `gpu_seconds` | for how long kernels and ranks ran, times the cores and GPUs that they held. Attempts that failed or were stopped count. A warm kernel that waits does not |
| `wide_area_bytes` | the chunks, broadcast files and MPI messages that came to the site, and the partials that left it. Each counts once, however many links it crosses. Copies between replicas, uploads, fetches and an MPI job's files do not count |
| `stored_bytes` | what each replica keeps for the user now, whatever the period. It is shown at the user's own site |

Periods begin and end on quarters of an hour. Each site keeps its own accounts, in `accounts` in the data folder of every gateway, and a gateway that has lost them copies them from the others.
With one gateway, back that folder up. If a site does not answer, `usage` says so and exits with 5. A node that dies loses its last half second.

Gateways serve their site's totals to Prometheus by `user`: `gridspan_core_seconds_total`, `gridspan_gpu_seconds_total` and `gridspan_wide_area_bytes_total`.
Replicas serve `gridspan_stored_bytes`. Take the `max` over a site's gateways, or over the replicas, and not the `sum`.
