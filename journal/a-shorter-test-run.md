# A shorter test run

**The problem.** `make test` took 40 minutes on 32 idle cores, and one changed line of the scheduler cost 20 core-minutes to build. The aim is 20 minutes, with no new way to fail.
**No whole run on an idle machine has been timed since these changes.** Everything here was measured beside other builds, at loads of 100 to 350, so trust the processor times and not the clock's.

## What changed

| change | what it should give by itself |
| --- | --- |
| [Recordings](recordings-of-earlier-releases.md) in place of three old releases and the next one | Four builds of the eight. |
| The known bugs' 78 scripts have `make known-bugs` | A whole phase, in which a script may wait 420 s. |
| The lints, the planted build and the wheel start with the product's build, at a lower priority | They fill the cores while its last crates compile. |
| The wheel has its own build folder | It shared Cargo's lock on `target/release` with the tests' build, so the two ran in turn although the script started them together. |
| The tests of `crates/core` and of the simulator run beside the builds | They have no clock. They used to wait for the last build, and then run two at a time. |
| `soak --fill` adds a test, up to twice as many, after each second in which the cores were under 50% busy, or 20% in the quiet lane | Tests that mostly wait overlap more. On a busy machine it changes nothing, so it has added only stand-in tests so far, and never a lab. |
| Each lab test has its own `/dev/shm`, if run as root | No time. One lab's replica can no longer remove another's marks, which was [suspected once](tests-that-failed-once.md). |
| Whole runs on one machine take turns, by a lock | No time. Two at once would starve each other's labs. |

The run's summary now gives each step's start, length and core-seconds, and `target/test-logs/lab-tests.tsv` has each lab test's length and how busy the cores were. Choose the next change from those.

The first run with these changes, from empty build folders and beside other work, gave these figures. Its tests had not begun when this was written.

| step | core-minutes |
| --- | --- |
| the tests' programs, for which every crate is compiled again, since tests unwind | 142 |
| the product, with its libraries | 68 |
| the wheel | 42 |
| the planted build and its tests | 24 |
| the lints and rustdoc | 24 |

That is 300 core-minutes, or over 9 minutes of 32 cores before any test, though a busy machine inflates it and a warm cache of libraries would take some off. So 20 minutes is probably not reached.
The tests' programs are the next thing to cut: only the simulator's need full optimisation. The planted build and the wheel are no cheaper than they were.

## One changed line

`cargo build --workspace --profile fast` with six jobs, after one constant or message was changed. Once each, and it builds every program and library.

| the line is in | core-seconds | seconds | load |
| --- | --- | --- | --- |
| the command line | 6 | 15 | 170 |
| the gateway | 16 | 30 | 230 |
| the scheduler | 51 | 80 | 280 |
| the model, on which all else depends | 79 | 70 | 150 |

On six idle cores the first three cannot take a minute, since they need less than a minute of one core.
A change of a *type* in the model or the protocol is far dearer, because little of the incremental cache survives: such builds took 6 to 12 minutes here, with four to six jobs.

## What was not built

| idea | numbers | why not |
| --- | --- | --- |
| Tests that inject no fault share labs | A lab of three sites starts in 4 to 7 s and stops in 0.5 s. The start costs 6 to 7 core-seconds, and its links carry 95 MB of probes. Idle, it uses half a core. So 780 starts are about 80 core-minutes, and 4 minutes of the run at 16 at once. | This is the largest gain left. But tests write fixed names in a site's folder, and read all logs and the links' counts, so each must be read before it may share. |
| Each lab has its own cores | 32 cores give 16 labs two each, and a lab needs more than one just to start. | A lab's load comes in bursts, which would get slower. Nodes also count the cores that they may use. It needs an idle machine to judge. |
| The labs start while the other builds go on | At most the two or three minutes by which those outlast the tests' build, by a guess. | Most recorded failures came on starved machines. |
| Claims on timing and placement move to the simulator | `testing/system/quiet-tests.tsv` still has all its tests. | Not begun. Many of them are about the fabric or MPI, which the simulator does not run. |
| Every wait fails on lack of progress | About 380 waits and 150 commands still have a deadline. 6798c421 tried it for the operators' long job, and was undone: a second reader found that fault test weaker, with nothing else to hold its limit. | Each needs its own measure of progress. |

**A wrong guess.** `nice` was expected to keep builds out of the way of other work. Linux shares the cores among *sessions* first, if `sched_autogroup_enabled` is set, so it acts only within one.
That suffices for the builds of one run. It also means that each lab, which starts a session, gets as much as all the tests and clients together.

## The first whole run, and Python's tests

A run from a fresh clone, with no dependency built, on 32 cores that had a few other builds beside it:

| part | seconds |
| --- | --- |
| all builds, lints and the simulator | 620 |
| the shared lane of lab tests | 731 |
| Python's tests, beside that lane | stopped after 902, a little over half done |
| the quiet lane, beside another run's builds | 354 |

The builds had been taken for the largest part, but Python's 493 tests ran one after another on one lab, and would have needed over 20 minutes. Dealt out to four labs, they took 305 s.
What is left is a sum of about 28 minutes, so 20 is missed. The tests' own build takes 6,100 core-seconds, because the release profile aborts on a panic and tests cannot, so every crate is built again.
