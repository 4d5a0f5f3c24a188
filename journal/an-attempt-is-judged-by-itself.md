# An attempt is judged by itself

This replaces the cross-check of [A site that does nothing](a-site-that-does-nothing.md).

## The problem, and how we knew

A wrapper whose program is missing at one site exits 0, looks fastest and takes most of the job. The cross-check held outputs back until
times, lengths and repeats said that they were usual. It grew to 3,298 lines in ten files, beside their hooks, and still had 13 open bugs
that pulled both ways: four wrong results that wanted more suspicion, and nine hangs or false failures that wanted less. A quick, empty
output comes from a dead shot, a filter or a missing program, and no rule on times and lengths can tell them apart.

## What counts now

One attempt's own facts decide (`executor/src/judgement.rs`), and a refusal is an ordinary failure for the table of blame.
No output waits for another site. What only the user can know has an option, and a job that fails for want of one names it.

### Seeing a missing program behind a wrapper

| option | sees | why not, or what it costs |
| --- | --- | --- |
| The first process's status | nothing behind `; exit 0` | |
| `ptrace` on every process | every status, on any Linux | Debuggers and leak checkers need `ptrace` themselves. Not built |
| Reading standard error for "not found" | any shell | `2>/dev/null` hides it, and a kernel that prints an old log fails. Not built |
| A seccomp rule on `exit_group(126 or 127)` | bash, pipelines, paths, `system()` | **Chosen.** It misses a bare name under dash, which makes no process for it |
| That, and a rule on `write(2, 12 to 128 bytes)` | also dash's own complaint, wherever descriptor 2 leads | **Chosen.** Each short write to standard error makes a round trip to the node |

dash is Debian's `sh`, so the bare name is the commonest case of all. The complaint counts only if dash itself writes it.
The cost of the round trips has not been measured. Login shells, `mpicc`, `gfortran`, NumPy and Devito 4.8.23 (C and OpenMP) trip neither rule.

### Seeing a crash

A signal makes no system call, so no filter sees it. But the node can take a `pidfd` of each process as it starts (`execve`, and the
`set_robust_list` with which glibc's `fork` begins), and from Linux 6.15 on that still gives the status after the parent has taken it.
On an older Linux only the first process's crash is seen. `SIGKILL` is no crash, since scripts end their helpers with it; so a helper that
the host's out-of-memory killer ends is seen only where a cgroup says so.

### Empty outputs

Empty means no bytes. Zeros, a window of no cells and a header without traces are all things that a program chose to write.
A long-lived kernel says "done" for each chunk, so its empty output is meant. The same library in an ordinary kernel has no channel, and sets
its empty output's time to zero. A seek would also have been visible, but would leave a hole if a wrapper then wrote a footer.

## `--verify`

| option | why not |
| --- | --- |
| Compare afterwards, and hold back only the job's end | The scheduler must know which attempt went into the result, through every change of leader and every resume |
| Drop the first output, and keep the second if its digest is the same | The simplest, but each chosen chunk leaves its block, and so costs a partial of its own |
| Keep the first output on its node until a second agrees | **Chosen.** Whatever is combined already counts, so nothing needs the log |

"At least one of each site's" is a rule at the site: until one of its outputs has been agreed on, all wait, and it offers any one. Agreement
between two hosts stands for that only while no other site can run the job. The scheduler's state can be lost at any time, which costs a repeat.
The simulator plays 49 pairs of faults at five distances against three sound jobs and three with a wrong site (`slots/verify.rs`).
With one host in all, the job waits and says why: failing would need a clock.

## The simulated ratios

Of the 23 figures in `workloads/ratios.txt`, 19 moved by 0.005 or less. The others are of jobs with a few rounds: `few-shots` went from 1.518 to 1.549 in its
second run and from 1.480 to 1.470 in its third, and `few-rounds` from 1.422 to 1.398 in its first and from 1.259 to 1.307 in its second. These are means of three
seeds, and the cause was not looked for.

## Wrong guesses

- *A cancel's lost chunks go with the cross-check.* Only one of the two ways did. With the leader killed at the cancel the simulator still kept
  0 of 3: a salvage's directive had no description, so the new leader never opened the job, and a leader out of reach counted as a site with
  nothing left. Sites with unsaved chunks are now awaited through a change of leader, for up to 9 s, and are sent the description.
- *A site that has finished other chunks never hangs.* That mended the chunk which was condemned while a slow site ran it, but no third site was
  then asked, and a bad chunk waited for ever. Now the others still try it, and two that fail it condemn it. Only the deadline no longer does.
- *Tests do not depend on the cross-check.* One that demanded a refusal did: it had made every site finish a chunk.

A job whose only node is bad still fails at once. Until a second node joins, that is an outage everywhere, and `resume` carries on.

## What became of the cross-check's tests

| `testing/known-bugs` | now |
| --- | --- |
| `site-with-too-few-licences…`, `one-host-that-writes-only-a-header…` | hold: the attempts fail, and the other hosts compute |
| `one-stuck-host…`, `kernel-that-says-that-it-used-its-cache…`, `…loses-its-quick-rows`, `quick-site-that-names…`, `rows-that-name-their-site…` | hold: nothing waits, and nothing is computed again |
| `builds-that-differ-by-rounding…` | holds: outputs are not compared. Whether builds may differ is the register's affair |
| `kernel-that-skips-finished-shots-never-ends`, `…only-the-last-shots…` | fail within seconds and name `--allow-empty`, with which they hold |
| `a-reference-without-rows…`, `one-late-check…`, `slow-start-on-two-slots…` | One program everywhere prints only a header at one site, on purpose, and exits 0. **By default that site's rubbish is the result**, as under `xargs`. With `--verify 1` the last two hold. The first needs `--verify all`, since half of its right outputs are only a header too, and the sample was one of those |

| `jobs/odd_sites.rs` | now |
| --- | --- |
| an empty output never outvotes a full one | the same job needs no option. Its rightly empty cases need `--allow-empty` |
| a quick and wrong site is outvoted, or fails the job | There is no vote. It is left out with `--check`, and named with `--verify` |
| two tests of a job that finds, late, that saved empty outputs were wrong | deleted: an empty output is never saved |

| the simulator's `slots/cross_check.rs` | now |
| --- | --- |
| sites or hosts that write nothing: from the start, in mid-job, for a moment, as the only one with a share, after a power cut or a resume | Their attempts fail, which is `slots/blame.rs`. The pairs of faults are kept, in `slots/mishaps.rs` |
| sites that write rubbish, however quickly; two that disagree; a wrong site's early work | `slots/verify.rs`, where the job fails and names the site |
| a wrong build at the usual pace | the register of reads |
| an outage at all sites; a cancel keeps what was shown; outputs behind a chunk that hangs | `slots/kept_work.rs`, with the same seeds |
| kernels that are rightly quick, empty or random, or that refuse a repeat; who is awaited, and for how long; a lone site's pace | deleted: each asked that the cross-check end or do no harm |

The unit tests of evidence, fingerprints, precedents and the table of outputs went with their code, as did the executor's test that told a kernel
which computes from one that waits. `testing/audit` had no part for the cross-check; four of its silent kernels gained `--allow-empty`.
