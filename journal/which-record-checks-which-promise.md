# Which record checks which promise

The promises are those of the brief, [the contracts](../docs/promises.md) and the guides of 0.5. A **record** is what clients sent and got back while things failed under load.
There are two: the fault suite's (*suite*), and that of the audit's parts, which are named here. [The outcomes](checks-of-0.5.md) have their own page.

Listing them showed that no record had a chain, a sort, a stage, a lease or a policy in it. None had a result on a store host either: the lab starts store hosts, but its results are too small to go there.
The parts `chains` and `stores` were written for that. One falsified digest for each of the six new kinds of job gave six breaches.

| promise | record under faults and load | single rules, or tests only |
| --- | --- | --- |
| Done means synced on a majority, at two sites | suite, with syncs that hang; `three-replicas` | `membership` |
| A done result survives a site | suite; every part that ends by losing one | `dismissals` |
| Each chunk counts once, in one order | suite; `six-sites`, `three-replicas`, `gateways` | `kept-work` |
| Ranks never diverge | `six-sites`, `folder-faults` | the tests in `ranks` |
| A minority refuses, and commits nothing | suite; `starved`, `six-sites` | |
| An old or empty disk catches up first | suite; `restarts`, `site-restarts` | |
| What can be computed again is not waited for | suite, whose victim stays down | `hung`, `bad-sites` |
| Programs run unchanged | `third-party` | `make apps` |
| Exit 0 means all of the input | `inputs` | `odd-jobs`, `holders` |
| A cache never changes an answer | suite; `gateways`, `site-restarts` | `caches`, `moved-surveys` |
| The same program, on the same bytes | **none** | `differences`; `jobs/reads.rs` |
| An attempt is judged by itself | doomed and skipping jobs, for exit codes only | `extremes`, `odd-jobs`, `full-disks` |
| A restart is a crash | `folder-faults`, `third-party` | `folder-changes`, `full-ranks` |
| A Python function gives what a direct call gives | `restarts`, for a function with little state | `warm`; `test_state.py` |
| A result in tiles has the same bits | `chains`, `stores` | |
| Tiles never mix two attempts | **none**: the audit's attempts write equal bytes | the simulator |
| What a store host loses is copied again | `stores` | `site/stores.rs` |
| A chain waits for its input, and lost outputs are computed again | `chains` | `jobs/chains.rs` |
| `--regroup` is signed and stable | `chains`, up to 20 MB | |
| A stage is a snapshot, and outlasts its site | `chains` | |
| A lease's unsaved step has a job's bits | `chains` | `test_lease.py` |
| Work that a policy stops is computed elsewhere | `chains` | |
| A policy binds in two seconds, and its caps hold; `usage` is right | **none** | `operator/policy.rs`, `operator/usage.rs` |
| Objects and Zarr arrays are read as files are | **none** | `jobs/objects.rs`, `jobs/arrays.rs` |
| `--crop`, `--incremental`, `--verify`, `--nodes`; a fetch resumes | **none** | the tests in `jobs` |
| Users are kept apart, and exports' rules hold | none needed | `neighbours`, `security`, `export-rules` |
| Shares follow speeds, and a broadcast enters a site once | none needed | the benchmarks |

No record on one machine shows a power cut, since a killed process keeps its unsynced writes.
