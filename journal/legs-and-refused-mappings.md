# Legs, and mappings that are refused

Five scripts showed MPI jobs that gave a wrong answer. Three came from finding a program's steps in its file operations, and two from mappings.
Every earlier fix had added a rule, and the next search had found a program that the rule misread.

## Legs

A program's exit is the one instant at which nothing need be guessed: every buffer is flushed, and the program itself says that it can go on.
`--rerun-on CODE` makes that instant a checkpoint.

| option | why, or why not |
| --- | --- |
| Run again after every exit with 0, until a file appears | Needs a second option, and a program that forgets the file runs for ever. A script can turn a file into a code in one line. |
| A loop of jobs in `mpirun` | Each leg would deliver the folder and upload it again, and the run would stop with the user's machine. |
| Save the result, and start from that | A result lists differences from the user's folder, and no job can start from one. |
| **A checkpoint at the last exit, and a halt once it is sealed** | Chosen. It is the cut of `gridspan_checkpoint()`, and the restart of a fault. The log has no new step. |

- **One rank is enough to ask.** Programs often let only rank 0 choose the exit code. Any other code still fails the job, and so does the agreed code before `MPI_Finalize`, since the other ranks would not have flushed.
- **A fault between the cut and the seal** restarts from the leg before, and one after the seal from this one. Both are exact.
- **A leg is an incarnation,** so it adds some dozens of bytes for each site to the job's record. That is why there are at most 1,000. It skips the 2 s pause of a restart, which is there for faults that come together.
- `--in-place` and `--no-shared-folder` are refused. In place a shell's loop does the same.

## What the stock MPI does

`scripts/crash-stock-mpi` kills a program under the stock Open MPI just before it begins a restart file, and runs it again. Rows in zlib's buffer were lost (`3 4 5` of five), and an appended row came twice (`1 2 3 3 4 5`), both with exit 0.
Gridspan's restart from that instant gives the same, and exits with 5 for the second. So those two scripts are gone, and the promises say it once. Rows that a child process holds are lost for the first reason.

One difference remains: a real crash falls at any instant of a step, and only some repeat a row. `--checkpoint-on` always saves that one.
For a silent rank that skips a step this matters, since **every** later checkpoint is of two steps. Its script stays. To refuse it would take all checkpoints from ranks that make no MPI call, which the guide allows.

## Mappings

Linux tells a FUSE mount nothing of `mmap`, so the call itself cannot be refused.

| option | why, or why not |
| --- | --- |
| Replace `mmap` in the preloaded library, and write through once a file is mapped | It would be right, and not only refused. But UCX and Open MPI patch `mmap` for their caches of registered memory, and that cannot be tested without RDMA. Not built. |
| Open with `FOPEN_DIRECT_IO`, so that only a mapping fills the cache | Every small read of a file that is open for writing would be a request. Not built. |
| Refuse when one node stores to a page of which another has written any byte | Fails, by chance of timing, the documented use of different bytes in one page. |
| **Refuse when they are the same bytes** | Chosen. A recall names its runs, and a node remembers what it has written since its last sync, close or lock. An overlap is a race or a missed write under any reading. |

Beyond 4,096 runs a recall names their hull, so the refusal may then be needless.
It misses a store that leaves a stale byte as it was, a writer that closes before the stores are synced, and the `O_DSYNC` case of [the earlier fix](bugs/stores-through-a-mapping-are-lost-beside-dsync-or-write.partly.md). Only the first option would end those.

The date of a store is still that of its write-back. POSIX allows that, but a local disk dates it at the store, so its script stays too.

## Marks

In place, a job marks each of its folders with a link, also folders of software that other jobs use. The link had only the id in its name, so a job of the same id in another folder, or in another consortium, removed it as it ended or was refused.
The name now also has a hash of the user and the working folder. It is not random, so that a command which attaches to the job removes the same links.

**An independent check refuted the claim for the repeated rows.** The known bug's own script, with its own instant of the kill, repeats nothing under the stock MPI. `crash-stock-mpi` gets its repeat only by moving the kill. That script is back among the known bugs. The claim for zlib's buffer holds.
The same check refuted "well-formed rubbish" for the script in which one site is faulty, since one machine cannot mix good and bad rows so. It is back too. It confirmed the failing script, the rewritten model and the mapped survey.
