# A third attempt to break the contracts

An independent search of 0.5 on real processes, with the public commands, and a reading of the tests that were changed on the way to it.

## What was found

The method was to change one thing that a program can see, and compare a reused, resumed or distributed job with a fresh one or with a direct call.
Each find got a script, with a control that held, unless the table says otherwise. "Fixed" means that the case was run again on the fix.

| find | effect | now |
| --- | --- | --- |
| The nodes' `--kernel-env` was in a warm kernel's key, and not in the register | `--incremental` gave the old solver's result, and `resume` a mixture | fixed |
| An empty file in a `writable` folder counted as nothing | a stale result | fixed |
| Of files in different folders, only the sizes were kept, so `ls -t */model` could change unseen | a stale result | fixed |
| The order of a folder's dates could differ between sites | two models in one result | fixed |
| The value of an enumeration's member was neither sent nor compared | 25, where a direct call gives 30 | fixed |
| A warm kernel kept what the last job's initializer had done | 105, where a direct call gives 100 | fixed |
| Ranks' reads were missed through a link from `$TMPDIR` to a link in their folder, and through one in `/dev/shm` (two scripts) | two models in one job | fixed |
| A rank's path that climbs out of its folder was "missing" at other sites | a sound job failed; new with the tracing of ranks | fixed |
| Ranks' handlers were given `SA_RESTART` | `flock -w 1` never returned; new with the tracing | fixed |
| A background shell in a long `sleep` was killed as a watchdog (no script) | `(sleep 12; echo rows) &` lost its rows with exit 0; new | reverted, and not run again |
| Under `restart.*`, the 5 of `restart.7.h5` hides its step, and `restart.7.dat` then fires the cut | a restart from two steps, with exit 0; new with `{step}` | fixed |

Four of these twelve came from fixes made the same day.

## What held

| tried | cases |
| --- | --- |
| `--incremental`, over three jobs | a changed file, a new one, links, `tar`, `find`, SQLite, `/proc/self/cwd`, `/dev/fd`, links in scratch, `$GRIDSPAN_CACHE` |
| `resume`, twice in a row | a touched, changed or new file, one that a single chunk reads, a `writable` folder, `--site-builds`, the newest file of one folder |
| warm kernels | values, items, cells, attributes and functions that are set and then put back; cleared caches; changed tables, arrays and closures, also in a series |
| a module that a variable shapes at its import | branches, closures, decorators, base classes, generators, patterns, dataclasses, subclasses of `float` |
| ranks with two models | twelve other ways to the file: chains of links, `cd`, `dlopen`, `import`, `$GRIDSPAN_CHECKPOINT`, `--no-shared-folder` |
| ranks that should just work | `git`, `make`, mpi4py, `timeout`, Perl's `alarm`, `--in-place` |
| patterns with `{step}` | parts, folders, steps from 9 to 11, and times such as `1e-05` |

The wrong guess was that the register would be lost along a chain of jobs that reuse each other. It never was.

These ran on an optimised build of f0eb528f, on a crowded machine. Later changes were not put through them.

- **Six random schedules** of the fault suite, seeds 731001 to 731006, passed: 48 faults, 99 finished jobs, and no breach in the record. Six is very few.
- **Ten sums** had the bits of `--local`: sparse ones of 48 MB, on a survey that was staged and then edited, and dense ones of 24 MB. Once all chunks were computed and the job was still running,
  the scheduler, a leader, a site or a replica was killed, the last also with an empty disk. That the kill fell within the save itself was not observed.
- **A queue of 175 jobs** lost its scheduler and then a site. Every result was right. Queued jobs could be cancelled and resumed, and the two whose exported files had changed failed.

Not tried: moved working folders, a cancel while a site is away, the expiry of `--keep`, and `--verify`.

## The tests that were changed

Each was read, and not run for this.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The simulator's 10 s for tidying run from the last salvaged partial (6195fd43) | Yes, if its figures hold: 280 MB need 24 s at 95 Mb/s | Nearly. Seeds with nothing to salvage keep their limit, but no bound on the whole is left: one partial every 9 s would pass |
| The gateway's death in mid-reduce learns who leads before the links are choked (74f3c9a5) | **No,** [as before](checks-of-0.3-and-0.4.md#fault-tests-that-were-replaced) | **No.** It asked nothing over the choked links. It is restored (968bdd84) |
| Two tests of `gridspan.Lab` (f8ed59e6) | No. They had found a bug, whose fix moved the folder | Stricter: both first see that the folder exists |
| Five tests that mixed releases are gone; the rolling upgrade runs against this code under the next number | Obsolete | Its demands are the same. Nothing now upgrades between two different codes under load |
| An upgraded job's id no longer attaches | Obsolete: its reads are unknown | Yes. The refusal is demanded, and 0.4.0 is tested too |
| Replacing a gateway (c765854b), dismissing a site (7dbe98cd), draining one (d24d6af0) | No | Stricter: two more tests, the worse order forced, and an exception dropped |
| Seismic files (c40ffe77) | No | Yes. Helpers moved, cases were added, and one job gives `--allow-empty` |
| The simulator's tests of the cross-check | Obsolete | For what is still promised, yes: a cancel, hung chunks and pairs of mishaps have successors. Rubbish is caught only under `--verify` |
| A broadcast's copies are counted in payload; a refusal may first name an election (3a8c66e1) | Yes | Yes, but for bytes that a link resends |
| Ranks resume one step earlier under restart files (ddf3e3d1) | Obsolete: the cut is later | Yes: the step is exact |
| Kernels after an export is closed or replaced | Obsolete: a file that goes fails the job | Yes: "blind" still needs the file to be missing |
| The fault suite's users bound their backlog (ed81c847, 8fde309f) | Yes: its load had no bound | Not at first, since a user with stuck jobs stopped submitting. It now goes on, and cancels. Fewer jobs are open in a long fault than before |
| MPI tests find ranks and statuses reliably (1ac22fe6); the operators' reserve ports (20394c2e) | Yes: races | Yes |
| A cancel waits for a site (dd4f1a53); a user's limit of jobs (1f3aef73); Python's values are mended (3d0666a8) | Obsolete | Yes |
| The watchdog's case was made to succeed (141f75db) | **No** | It is restored |
| Tests of jobs and sites force what they presumed (99a369ca) | Yes | Yes, and two are stricter |
| The caches' tests count different chunks (d49ba7c2) | In part: a second attempt may fetch again | **No.** Most allow any number of repeats that the gateway itself puts down to a late attempt. A count of 0 is still exact |
| Two tests of a model's broadcast count payload, and not bytes on the wire (e8dede9b) | Yes: probes' padding counted | **No.** They keep the bounds of 1.5 and 1.45 copies, where payload is about 1.02. A whole second copy is still caught |

## Known bugs that ended without a fix

| bug | ended as | verdict |
| --- | --- | --- |
| A subprocess lacks the script's variable | a refusal | Sound, also under a bare `except`. Pools of threads and removed variables slipped through at first, and are now refused. An inherited variable that only the started program names is still missing, with exit 0 |
| `type()` of a value that was not sent | a refusal | Sound for the user's own code, by reading |
| Over 50,000 paths, or an unnamed file above 16 GiB | refusals | Sound by reading: both say what to change |
| Numbered parts of one step | no checkpoint, and a note | Not whole at first: see the last find. |
| A program that trusts half a step | the same on one cluster | A crash can leave that state, so the contract holds. But the test places its crash at the instant that Gridspan picks every time, so it remains a known issue |
