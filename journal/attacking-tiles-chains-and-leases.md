# An independent test of tiles, store hosts, chains and leases

The tester wrote none of the code. It listed what the guides promise, ran clients on labs of three or four sites while parts failed, and checked every answer.
The builds were those of the day as they came, mostly unoptimised, on 32 cores with a load of 200 to 500. No result was over 80 MB.

## How a mixed result shows

A repeatable kernel cannot show that two tiles come from different attempts. So each attempt drew a signed random number, wrote it in a cell of its chunk's own, and scaled all its other cells by it.
In two of eight shapes the number moved the windows too. The checker read the numbers back from the result, and computed every cell from them.
At the end of a run with faults one replica was killed for good, and every result was fetched again.

| promise | what was done | right | faults |
| --- | --- | ---: | ---: |
| Each chunk counts once, and a done result survives | Results of 320 bytes to 80 MB, many around the log's 32 KiB. Eleven habits of writing: appending, reopening, seeking, mapping, late children, long-lived and warm. Replicas, leaders, nodes and sites were killed, paused or cut off, and disks came back empty, old or damaged | 1,045 jobs | 95 |
| The bits of `--local` | Floats in a series, cancelled and resumed, or with a skipped chunk, in the same runs | 58 jobs | |
| Store hosts | Killed, paused, emptied or rotted, beside log hosts of 80 MB | 67 jobs | 32 |
| Ranges, and fetches that resume | 402 random ranges. Drafts that were rotten, cut, too long, another range's or another job's; two rotten replicas | all | |
| Reserved room | Five clients on replicas of 160 MB | 14 jobs | 1 |
| Chains, stages and sorts | Three jobs in a line, half with a first kernel that never repeats | 68 chains | 22 |
| Leases | Input, model and an installed table changed between steps; 101 were unsaved. A bar, a minority and a revocation each stopped the steps | 125 steps | 13 |
| Policy and usage | Caps, evictions and accounts over dead leaders and lost disks | 17 checks | 12 |
| Zarr | Random arrays from the `zarr` package, and edits under a cache. Two with a `delta` filter were refused | 99 jobs | |
| A change is noticed | Software, broadcast and installed files, changed in place with the old date, by renaming, or through a mapping | all but the first find below | |

## What it found

**Random faults gave no wrong answer and lost nothing.** Every wrong answer came from asking how a new feature meets an old one.

| wrong, with exit 0 | ending |
| --- | --- |
| A warm kernel outlived a store through a mapping to a table that it had read | fixed |
| An unsaved step mixed sites of which one lacked an optional module | fixed |
| `--incremental` on `stage:` or `job:` gave the old result once that input had been made again with other bytes of the same length | refused |
| A job read a kept output that had been computed again, beside another job's copies of the old one | refused |

| lesser | ending |
| --- | --- |
| An MPI job that waited for a site's policy failed after `--outage-limit`, once the site had been restarted | a fix has landed, and was not tested again |
| `site jobs` and `site evict` did not see a lease and its unsaved steps | seen once, and not tested again |
| `stage --copies 3` exits with 2, and not 3, while one of three sites is briefly away | seen once |
| When the load doubled, one lab moved almost nothing for four minutes. Small jobs took 160 s, repairs timed out, and links of 300 Mb/s or more were estimated at 2 to 71 | seen once; the cause is not proved. Repairs no longer give up while they wait |

## Are the stated limits outside the contracts?

[The page of promises](../docs/promises.md) took over entries from the known issues. Six were breaches, each shown by a script that now holds.

| limit | verdict |
| --- | --- |
| Which packages a Python installation lists | **A breach:** `try: import fast` ran two programs in one job. The first fix missed a folder from which Python takes nothing else, since its test imported a second module. Fixed |
| Modes | **A breach,** through `[ -x tool ]`. Fixed. Other modes and owners are not bytes that a kernel reads |
| Dates | **A breach,** through `ls -t */table`. Fixed |
| `--kernel-env` | **A breach** when it changes under a job. Fixed. That it differs between sites is the operator's word, like `per_site` |
| `mpirun --id` and absent files | **A breach.** Fixed for a name that a rank asked for. A new file that it would find by listing is the same breach by the contract's letter, is still stated as a limit, and was not run |
| `is` and `callable` on a value that was not sent | **A breach.** Fixed. A float that the program gives a second name still loses its identity, as it did in a run under `multiprocessing` |
| Where a link leads | A kernel that followed one to other bytes was caught |
| `uncontained` hosts | Contract 1 has no such exception, and the user is not asked. It needs an operator's setting, on a host without sandboxes. Read, and not run |
| Old versions of Linux, `SIGKILL`, a rotting output, overflow | Outside contract 2, or the same on one cluster |
| Bad instants, `$TMPDIR`, caches in `$HOME`, a cancel's losses | Outside contract 3: a crash can leave the same, or the files were never in the folder or reported as saved. A cache in the job's own folder does come back |
| Installed packages, Numba, a subprocess's variables, the order of sets | Outside contract 4, which covers the user's own modules. A script did silently lose an inherited variable |

[The three refusals](bugs/the-last-ways-past-the-contracts.md) were read, and not run. Each says what to change, and in each the job cannot be done rightly without the user's word.

## Old tests that were changed

| change | verdict |
| --- | --- |
| The MPI tests' gates and waits, and payload in place of bytes on the wire | The old ones could fail on a legal schedule, or pass without their fault. The new ones are as strict |
| `a_sites_nodes_pass_a_file_on…` | It counts the right thing, but nothing bounds the gateways' copies now |
| `a_ranks_last_output…` | Its workload changed. It now really has its fault, but no longer covers a shared folder, whose wait is a known issue |
| `a_log_that_grows…` | Its timeout went from 30 to 300 s, but it used to pass on a timeout. Stricter |
| The draft's tests, ported to tiles | The same inputs and reference. The count of tiles made for each late partial became a check of which tiles it touches |
| A warm kernel outlives another user's job; `c8` can be reduced; the report's wording | They follow changes that were meant |
| The store hosts' wait for a repair | It was loosened after failing, from an end within 120 s to progress within 120 s. The old limit is back |
| `a_cancelled_job_saves…` | The old one refused a better outcome. Its file is larger, and its assertion the same |
| `a_site_and_its_replica_take_the_place…` | The old one failed on a legal race as a site joined. Its first replacement was less strict, and passed up to three chunks that a drain caused to be done again. The second counts from the first drain on, and was accepted |

Reading the new lab tests gave about ten warnings, mostly of a status asserted at one instant, or a fault with no gate. Their authors mended most, and showed two to be wrong.
