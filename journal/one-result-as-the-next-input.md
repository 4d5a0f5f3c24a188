# One job's result as the next one's input

## The problem

Filtering a line and then migrating it sent the whole line to the user's machine, and out again to the sites. Yet when the first job is done, the line is already on
every replica, and five of six sites have one.

## Where the second job reads

| option | why, or why not |
| --- | --- |
| The client fetches the result into an export | It is what users did by hand |
| The first job's partials, where they were computed | They are dropped once saved, and a lost site would lose input that cannot be recomputed by this job |
| One site is the holder, and the others count as having it cached | The job would wait for that site, though every replica has the bytes |
| **Every site reads from its nearest replica** | Chosen. To the scheduler the input is everywhere, as that of `--tasks` is |

The result is listed in the manifest like a file, at a path that holds its blob's digest. So subsets, `resume`, `--incremental`, `debug` and chunks' labels needed nothing
of their own. The headers are scanned by a gateway beside a replica that has the copy, with the code that scans files.

## A site without a replica

Such a site would take its share over the links: a sixth of the line among six equal sites, where the aim was under a tenth. So by default the job keeps to the sites with
a replica, and `--sites` brings in others. That costs a long migration those sites' cores, which is 15% of `halvard.toml`. The better answer is for the planner to price
those bytes. It needs sources that overlap, which it does not have.

## Measured

Real processes, six sites of two slots with five replicas, a line of 200 shots and 101.8 MB. All results had the same digest.

| the second job's input | bytes on the links | of the line |
| --- | ---: | ---: |
| `job:ID`, three runs | 1.94 to 2.04 MB | 2.0% |
| `job:ID` with all six sites | 17.9 MB | 17.6% |
| the fetched file, at a site that then computes most of it | 24.4 MB | 23.9% |

Idle links carried 0.57 MB a second, which is three quarters of the first row. A replica that was not among the first to save the result copies it afterwards, as it always
does. A second job that starts before then reads that site's chunks from another replica.
