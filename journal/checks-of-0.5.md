# Checks of 0.5

The whole audit and the seeds first ran on 41f77d5e, beside builds and other labs, at a load of 60 to 290 on 32 cores.

## The audit

48 parts ran, three at a time, in 2,878 s. `upgrade` was left out. 1,010 rules were kept.

| parts | breach | run again on a2068ad4, and the cause |
| --- | --- | --- |
| `third-party` | An MPI job gave exit 5. | **It repeats, and is a bug.** A file that ranks had lengthened was taken for one that they might have moved away, since a restart file had its old length. The answer was right and nothing was lost. It has a script among the known bugs. |
| `three-replicas` | A job did not end in time. | **It repeats.** One client submits without waiting, so about 115 jobs were queued when a site was lost. They ended steadily, 1.3 a second, and the last about 7 s after the limit. Whether 0.4 was quicker at this was not measured. The part is unchanged. |
| `full-ranks` | Exit 5, for a full disk. | It repeated, but the job had restarted and ended. Its undone rows were in a pipe, which is a known issue. The part now prints into a file, and also checks the rows. |
| `warm` | A job that read an export failed. | It repeated, but the job was right: its changed script had started a new kernel. The part now demands that, and then a warm one. |
| `gateways`, `folder-faults` | Links stalled for minutes. | Probably [links that stayed slow](links-that-stayed-slow.md). Both were run only after that fix, and passed. |
| `odd-jobs` | A job did not end in time. | It passed, and **failed again** on c65a353b at a load of 240. The job of 20,000 files was advancing at all three sites, and was half done after its 120 s. |
| `signals` | A job that was signalled did not exist. | It passed, and **failed again** in the same run. It gives `mpirun` one second to submit, and the signal probably came first. |
| `gateways-tcp`, `starved`, and the limit on processes in `neighbours` | A job did not end in time. | They passed, so **no cause is known**. |
| `security`, `no-namespaces`, `folder-keys`, `neighbours` | Probes failed with exit 1. | They write nothing if they find nothing, and pass with `--allow-empty`. |
| `holders`, `extremes` | A glob that had lost a file was refused. A background process's line was in the output. | The audit expected the rules of 0.3. They pass with the new ones. |

Somebody other than its author has read the last two rows' change, 5e58631d, and found it as strict. Without `--allow-empty`, the checks in `neighbours` that expect exit 1 would have passed for the wrong reason.

**Wrong guesses about `third-party`:** a race with the copying of logs, the locks, and the number of sites. The saved list of changes showed that the file's earlier state had been left out on purpose.

## The promises

[Another page](which-record-checks-which-promise.md) lists them, and those that no record checks. These runs were on one machine, at a load of 50 to 240, with the workspace's crates at `opt-level` 1.
No record has a wrong answer or a loss.

| commit | what ran | outcome |
| --- | --- | --- |
| a2068ad4 | the fault suite's 25 scenarios, and 24 schedules from seed 910000 | all passed; 1,259 jobs were done |
| a2068ad4 | the new parts `chains` and `stores` | 158 jobs, no breach |
| 38377d3e | `gateways`, `folder-faults`, `chains`, `six-sites`, `site-restarts`, `inputs` | 456 jobs and 169 rules, no breach |
| c65a353b | 10 schedules from seed 920000 | all passed; 143 jobs were done |
| c65a353b | `six-sites`, `site-restarts`, `chains`, `stores` | 317 jobs, no breach |
| c65a353b | `caches`, `differences`, `extremes`, `full-ranks`, `holders`, `ids`, `kept-work`, `mapped-writes`, `no-namespaces`, `warm`, `odd-jobs`, `signals` | one breach in each of the last two, as above |

The whole audit has not run since 41f77d5e, and `make chaos-ranks`, `same-bits` and `make apps` were not part of these runs.

## Changed tests

Each was read by somebody who had not written it.

| change | verdict |
| --- | --- |
| e25cd50c, `mpirun --id` | Stricter. |
| 4d506a5f, twin replicas on one thread | The same assertions. |
| 3af2d45b, a warm kernel and a mapping | As strict about answers. It no longer demands a warm kernel after a store of equal bytes. |
| the simulator's restarts in turn, in place of its upgrade | As strict, but for the aimed blow at the scheduler just after the last restart. |
| 9c32ce45, `/tmp` under `--local` as a stated limit | Fair for deleting. A shared name harms only parallel runs, which a user's own loop is not, so a warning was added. |

## The simulator

Of the 100,000 seeds from 7000000000 on, three failed.
