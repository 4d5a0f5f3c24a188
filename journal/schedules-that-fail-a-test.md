# Schedules that fail a test

**The problem.** About two of three whole runs had one failure, each time in another test. A soak cannot empty such a tail: a test that fails once in 500 runs needs 1,500 to be found with confidence.
So the 243 tests of `site` and `jobs`, and the Python tests that run jobs, were read with one question: which legal schedule fails this? Of `test_modules.py` and `test_state.py`, only the uses of time and process ids were read.

## What found what

| method | runs | finds |
| --- | ---: | --- |
| one suspect test, with daemons paused for up to 300 ms | 24 | [`stage` succeeded without staging](bugs/stage-succeeds-without-staging.md) |
| 26 tests of caches and versions, paused for up to 900 ms | 52 | a helper that took a silent site for an answer |
| every lab test at a load of 200 to 650, on 32 cores | over 1,100 | three tests of these suites, below |
| printing the value behind each numeric bound | about 35 | the two broadcast bounds; the others had room |
| reading | | the rest, none of which was seen to fail |

Printing values is the cheapest. Six runs showed a new leader's broadcast at 1.23 to 1.43 copies on the wire, against a bound of 1.45, while its pieces made 1.00 to 1.02.
Without a fault, the wire carried 1.20 to 1.64 against 1.5, with up to 0.34 of padding and at most 1.003 of pieces. By contrast gateways took 40 to 68 MiB of 96, and compression left 0.69 to 0.76 against 0.9.

## The classes

| class | tests | the schedule | now |
| --- | ---: | --- | --- |
| **The last job's kernel.** | 10 | A user hears of a job's end before its nodes do. A speculative attempt starts after the test has cleared its list of kernels, and counts as the next job's. | `wait_until_nodes_have_no_job` comes first. |
| **An exact count of crossings.** | 10 | A chunk runs late before its copy has reached the cache's disk, and crosses again. | The leader logs its reason for each repeat. Different chunks are counted, and a repeat needs a late attempt, or another kernel for that very chunk. |
| **Everybody gets a chunk.** | 5 | One host or site does all the work before the other has begun. | Kernels wait until the other has had its turn. |
| **The order of chunks.** | 6 | Chunk 0 is queued behind kernels that wait for it; a bad chunk ends the job before the good ones; two attempts note themselves in another order than they act. | Any kernel will do, or a gate forces the order. |
| **A count that is passed.** | 2 | A poll for `== 4` sees 3 and then 8. | `>=` |
| **One of several true answers.** | 3 | `cache` says that a host is silent; `doctor` names an election; a second gateway has a copy too. | The first two are asked until they are whole, and every copy is damaged. |
| **Bytes on the wire.** | 3 | Probes fill a link that seems slow, and reports grow with the time taken. | They count payload. |
| **A measured rate decides.** | 6 | Stripes, compression, shares and warming follow what was measured. | They run in the quiet lane. |

**The warming test is the weakest that is left.** It failed 5 of 18 runs, all with the cores over 90% busy, and none of 8 more with daemons paused. The first guess was that only a load of 600 does it; two failures came at far less.
In those two, a kernel that sleeps for 0.3 s was timed at 1.0 and 1.3 s at `east`, and 0.5 s at `north`. That makes `east`'s best share about 19 chunks where the test presumes 25, and it demands 17. What the site was told to cache was not logged.
A site also hears what to cache only if that is worked out between the last chunk's start and the job's end, which may be another cause.

## Not found

`users_share_equally…` failed twice, at loads of 400 and 600. Its small job was refused before it was submitted, since the scheduler did not answer in 5 s, although it kept leading.
The first guess was its disk: a leader steps down only after a sync of 10 s, and a client gives up after 8. Replicas now log a slow sync, and the second failure had none.
At a load of 280 the same work was answered within a second. A gateway now waits for a scheduler that is in reach, which covers the symptom.
That failure's logs also show 128 chunks of one job that crossed again with no attempt under way. Why is not known.

## Left as they are

- A job waits one second for its cache hosts' lists, and then does without them. A host that stalls for longer fails most tests of the cache, and makes `stage` say that there is no room. Neither was seen.
- A repeat for a late attempt is excused even if no further kernel starts, which is the set-aside bug below. Only `chunks_missed` bounds their number. Counts of zero stay exact.
- A stall of some seconds changes a site's leader, and tests with exact counts do not allow for that.
- Six tests inject a fault in no observed phase, and pass if it misses: two in `kept_work.rs`, and one each in `many_files.rs`, `sharing.rs`, `sick.rs` and `cache.rs`. They cannot fail a run for it.
- Two tests are still set aside. A gateway lets go of a chunk once its node has it, so a speculative attempt must fetch it again, perhaps in vain. [Keeping running chunks was tried, and undone](bugs/chunk-crosses-again-for-an-attempt-that-never-starts.partly.md).
