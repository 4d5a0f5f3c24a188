# Reading a survey at several places

**The problem.** In `quick`, bergen's 500 slots can do 131 chunks a second, and did 69 to 93. The floor counts on all 131, since the links carry only 73.

## Wrong guesses

1. **The search for each file's host.** [Remembering the hosts](the-fourth-table-at-full-size.md) gave 69 to 83, and no more.
2. **Nodes load nothing while a kernel runs.** They do, in a job of 110 rounds. [Loading ahead](loading-ahead.md) changes only the last eight.

## The cause

The survey lies on 28 hosts' own disks, in stripes of 1.4 GB. Each host's bytes on its cable, every two seconds, showed a wave of 200 to 280 MB/s that moved to the next host every six seconds.
A site works through its chunks in order, so **all 500 slots read from one host at a time,** and 83 chunks of 4 MB are what one host of two cores serves. The simulator's disks are all one, so it could not show this.

## Options

| option | why, or why not |
| --- | --- |
| Finer stripes in the benchmark | It would flatter the figure. Users' surveys lie as they lie. |
| Deal chunks by their holders | The site's state machine knows no files, and a file server behind one mount has disks that nobody sees. |
| Long runs on every node | They scatter the reads too, but they leave nothing that can move to another site in a first job. |
| Fronts that take turns in blocks of 1,024 chunks | They stay near each other, so a host that holds 3,500 chunks in a row would still serve most of them. |
| **Fronts that divide the site's share** | Chosen. The prefetcher already serves several queues in turn, by their weights, so that they end together. |

Once a chunk has ended, a leader reckons what its slots use. It opens a front for each 100 MB/s, up to eight, if each has eight rounds. So `quick` has six, and `night` and an inversion's step have one.
A front begins at a whole subtree, and costs a few partials.

| `quick` at full size, on the same machines, one run each | before | after |
| --- | --- | --- |
| **saved after; over the limit of 490 s** | 642; **1.31** | 578; **1.18** |
| bergen's chunks a second while it ran; the share of the time in which its kernels ran | 93; 68% | 113; 83% |
| the result's digest | the same | the same |

The second run also had loading ahead and [the turns for hashes](a-handshake-for-each-hash.md). Simulated, fronts move `salt` and `remigration` by 0.01 at most, and no other night.

**What is left.** Two fronts can meet on one host by chance. Each other site still reads at one place, which binds only on a link that is faster than a disk.
