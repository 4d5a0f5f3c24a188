# One ledger, one estimate of time left, one table of blame

**The problem.** Real shots are few and unequal, and so are the slots. On `few-shots` the simulator took 2.99, 2.51 and 2.22 floors in three
runs, where longest first with free links takes 1.38; on `few-rounds`, 1.74, 1.29 and 1.31 against 1.05. Behind that were three
tangles. A chunk's state was spread over seven sets, which each event had to keep in step. Time left was estimated in four places, in four ways,
and a report's field meant an age or a time left depending on another field. Blame was a function of 60 lines with two timers inside it.

## What replaced them

- **The ledger** is a partition of the chunks by state, beside the copies that sites are to make. A site that is lost no longer keeps its share:
  if it comes back with work, it has simply started those chunks again.
- **`Pace::time_left`** is the one estimate. In a site's first round the quick chunks end first, so their mean is too low. The unfinished attempts'
  times are therefore filled in by the same estimate, and the mean is worked out again.
- **The table of blame** has no clock. A job has one deadline for its trials. Every regression script passed unchanged.

## Longest first, without scattering the survey

Pure list scheduling gives each site a random sample of chunk numbers, so no two outputs can be combined before they cross, and on these workloads
an output is as large as an input. So the linear program still deals out blocks, and a list schedule moves only the chunks that would end late, for the
best of 18 deadlines and choices. On `few-rounds`' second run (two seeds each):

| price of a moved chunk, in partials | over the floor | surveys on the links |
| --- | --- | --- |
| 0.05 | 1.24, 1.20 | 4.1, 3.2 |
| **0.3** | 1.18, 1.13 | 2.8, 2.5 |
| 1 | 1.17, 1.20 | 2.4, 2.4 |

Before, that run put 0.9 surveys on the links. The time is bought with bytes.

## Copies in a first run

| rule | `few-shots` | `few-rounds` |
| --- | --- | --- |
| before: one copy, if a slow chunk on the new slot would win | 2.99 | 1.74 |
| any idle slot that would win on average, and three sites at most | 2.34 | 1.68 |
| the same, but eagerly (if it takes under twice the time left) | 3.04, 3.56 | 1.64, 1.68 |
| the slot that would end it soonest, busy or not, and no limit | 2.34, 2.56 | 1.44, 1.50 |

The first wrong guess was that idle slots are free. Slow ones took the chunks, used up their copies and filled the links, and the fast slots that came free a second later
could have none. The second was that a site which has finished nothing is as fast as the slowest that has: the slowest site of all was sent a stream of copies.

## What the timelines showed

- A fast site stayed 87% busy while copies waited there. Nodes whose last chunk had been long passed for slow, and were given no more. A node is now slow only at twice the site's time.
- Chunks are copied because they are long, so counting them made the copying site seem slow. They no longer count towards its pace while costs are unknown.
- A site whose chunks were nearly all overtaken was remembered as 37 s a chunk and not 50, and the next run took 1.86 floors. But each overtaken attempt
  gives a bound: its age over the cost that the faster site measured. The highest is remembered.
- Copying any attempt older than 30 s took slots from real work on `long-shots` (1.04 became 1.20). While chunks are unstarted, only an attempt that would outlast the plan, or may hang, is copied.

## What is still wrong

- **A site whose only round lay in a costly stretch** is remembered as twice as slow, and its 48 chunks as half as costly. Nothing in the run tells the two apart.
  So `few-rounds`' second run takes about 1.23 floors and its third 1.13. Comparing the sites by the quickest tenth of their chunks, in place of the mean, gained
  nothing (1.21, 1.26 and 1.30 against 1.21, 1.22 and 1.25), and is noisy at small sites. It is in 83d03dc5. Dealing a first job's
  first round in smaller blocks should help, at the price of more partials.
- **A first run of `few-shots`** must copy a long shot by 25 s to end by 40 s, and then nothing yet tells it from the 80 others that are still running.
- **No figure here is from the real lab.** Three labs of 300 nodes side by side overloaded 32 cores, and none finished its series in 165 s.
- **The code did not shrink.** The ledger and the tables replaced about as much as they added, and the list schedule, the memory of costs and the cross-check are new.
  The site leader's job, with its runs, samples and health of nodes, was not rewritten.

## Plans on another thread

A job asks, carries on with its last plan, and applies the answer to what is then still unstarted. The simulator charges 0.1 µs for each unit of the
programs' squared size: about a millisecond for six sites, and seconds for twenty with several classes of cost. Charging measured time would have made runs differ.

## Details, as of release 0.5

### The scheduler's three ideas

| idea | what it says | where |
| --- | --- | --- |
| One ledger | Each chunk is in exactly one state: unassigned, assigned, moving, started, kept or saved. Plans, backups and trials change it through five operations, and its invariants are asserted every round | `scheduler/ledger.rs` |
| One estimate of time left | From a site's pace and an attempt's age. It says when slots come free, which attempts are repeated within a site, and which are copied to another | `Pace::time_left`, `scheduler/{paces,backups}.rs` |
| One table of blame | From evidence to a verdict on a chunk or a site, with no clock and no state. Its tests go through every case of up to three sites, or five | `scheduler/blame` |

Shares come from a linear program. A job of up to eight chunks a slot whose costs are known runs the longest first, and its shares are mended
in the largest aligned blocks that end in time (`planner/longest_first`). Each further partial has a price, so shots are picked one by one only if outputs are small. Plans are worked out on another thread than the log's, so a slow one never costs an election.

### Whose fault a failure is

A chunk whose [attempt does not count](../docs/guide/running-jobs.md#which-attempts-count) is tried again, on another host if there is one, and on one that has finished
other chunks if there is one. After three failures its site gives it up, and another site tries it.

| blamed | when | what follows |
| --- | --- | --- |
| a node | three chunks in a row fail there | it gets none of the job's chunks for two seconds, and for twice as long after each further failure, up to five minutes |
| a site | no node there finishes a chunk, and three chunks have failed, or one that then succeeded elsewhere | it is **set aside** for that job, which ends at the other sites. `status` and `logs` name it, with the kernel's last words. It is tried again if no other site is left |
| a chunk | it is given up at two sites that have finished other chunks of the job, or at every site that can run it. A site that has run it for 30 s and 64 times a chunk's time counts as having dropped out, unless it has finished other chunks | it is **condemned**: the job fails, or [skips it](../docs/guide/running-jobs.md#when-a-shot-is-bad) |

A kernel that fails everywhere fails its job as soon as every site has the job's files and has tried one
chunk. If a site that could try it has just dropped out, or only one node has tried and others may
come back, the job waits 30 s first, and meanwhile tries the chunk again every five seconds.
If the chunk has failed only where no chunk succeeds, it also waits for a site that has finished another in the last 30 s.
A later job with one node to run on does not wait for a site that has been silent for 30 s already.
Once a job has waited in vain, it and its resumptions wait only for sites that have had its files.
A chunk that hangs has not failed, so give `--chunk-timeout` if it might. A kernel that a signal keeps stopped for 30 s is ended, and its chunk is computed again. That node then gives the job's kernels three times as long.
