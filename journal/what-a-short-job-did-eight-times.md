# What a short job did eight times

**The problem.** Eight tiny chunks from warm Python took 70 to 85 ms, where [an earlier build](a-warm-jobs-timeline.md) took 57 to 69 and the goal is 25. **They now take 52 to 62. Every goal is still missed, and jobs a second have not moved.**

## The timeline before

A release build of 6c98a430, in a lab of three sites 0.1 ms apart, on eight cores of a busy machine. The figures are medians of 40 and 15 jobs, from the daemons' debug logs.

| ms for each step | warm Python | command |
| --- | --- | --- |
| from the call until the site's leader has the job | 23.1 | 28.4 |
| the node gets the job's files, and seals them | 4.5 | 3.0 |
| it is told of its chunks | 2.1 | 5.2 |
| confinement, sandboxes, kernels and the register | 22.6 | 108.2 |
| three levels of combines | 2.4 | 1.4 |
| the partial goes to a replica | 3.1 | 3.8 |
| the result is made and synced | 2.3 | 2.2 |
| the end commits | 7.1 | 7.5 |
| the client has the result | 1.8 | 4.4 |
| **the whole** | **69.0** | **164.1** |

No step waits for a tick or a poll. The costs below are of a core, by `perf` on an overloaded machine, so they are too high.

| found | cost a job | now |
| --- | --- | --- |
| An untraced kernel has few reads, and only a long report made the other slots wait. So eight slots each shook hands with a gateway, on the node's one work thread, and sent the same report. | 8.3 ms | One slot reports, on a connection that is kept. |
| The register's draft [was off](two-writes-a-job.md#it-is-off-at-most-sites) at any site with an export, since the view came. | a majority write | It is on. New tests have pins in a draft, a second version, and a change of leader. |
| The confinement and the scope were made in turn. A job of one chunk made 5,549 `readlink` calls for 161 paths. | 3.3 ms each | They are made side by side. One `openat2` shows that a path has no link, and a list of folders is resolved once for all that is held against it. |
| Each word of Python's launch line was searched for on the node's `PATH`, and the answer dropped because the job brings its software. | 3.1 ms | No search is made. |
| The client searched its `PATH` four times for each word, in 1,260 `statx` calls. | 1.0 ms | Twice. |

None of these remembers anything between jobs, but for a connection.

**Not chosen:** to report what the command names while its kernel starts, which would hide the register's round trip. A site whose kernels only fail would then have a say in which version of a program wins.

## Before and after

Release builds ran in turn on 32 quiet cores, by `SECONDS_EACH=2 scripts/time-short-jobs near rate`. Each figure is a run's median, of 13 to 70 tiny jobs or five large ones, and every answer was checked. The machine grew slower from run to run, so compare the runs in order.
**The changes were not timed one by one.** An unsaved step has no log, so its gain of 11 to 13 ms is the node's and the client's. The saved job gains 17 to 19, which leaves about 6 for the draft (derived).

| ms | 6c98a430 | with these changes | goal |
| --- | --- | --- | --- |
| 8 tiny chunks from warm Python, saved | 69, 76, 78 | **52, 57, 62** | 25 |
| its slowest 1% | 95, 98, 83 | 62, 96, 76 | 60 |
| with `save=False` | 39, 42, 45 | **28, 31, 33** | 12 |
| with `software=False` | 78, 89, 88 | 68, 74, 82 | |
| 8 programs from the command line | 143, 167, 159 | 131, 142, 138 | |
| the same from C | 137, 155, 156 | 123, 136, 143 | |
| 1,000 programs | 821, 936, 921 | 841, 824, 1,013 | |
| jobs of one chunk a second | 113, 111, 104 | 120, 106, 102 | 300 |

**A wrong guess:** that the lost draft explained why the rate had fallen from [146](two-writes-a-job.md). It gave nothing there.

## What stands in the way

- **Python's job spends about 24 ms in `submit`,** which these changes did not shorten. That is pickling, a look for a package for each variable, loading the home, three handshakes, and a majority write.
- **A command's sandboxes are two thirds of its time.** Eight took 42 ms of a core in `clone`, since the node is forked twice for each, and over 30 in the page faults that follow. Each also makes about 70 mounts and a network namespace, and a FUSE mount with two threads for each export.
  A small process that forks them in the node's place was not tried.
- **The rate is bound by cores, and not by round trips.** In every run a thread of the busiest replica and one each of three to five nodes took a whole core, and 40% of the machine's time went to the kernel.

## A stale answer that the draft allowed

A second reader found it. A user who changed a file and submitted again under the same `--id`, within the draft's two seconds, was attached to the first job: the log had no reads to compare yet.
Attaching now writes the draft, in the write that it needs anyway. `a_submission_that_attaches_to_a_job_is_told_of_what_its_draft_has_read` failed without that.
