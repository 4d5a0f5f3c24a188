# A restart is a crash

## The problem

A checkpoint was put together from each rank's changes up to its own k-th close of a matching file. That state may never have
existed, and under `--checkpoint-on` it ended at the worst instant: just after the restart file said that step k was done, and before the
rest of step k was written. One program, which flushes a row on every rank after its restart file, lost rows with exit 0 in 3 of 3 runs with a killed node.
The stock MPI, killed at random and run again, lost none in 60 runs, and repeated rows in 45.

Each repair had added a guess: counts of "looks", time stamps, a rank's habits in writing parts, gaps in numbered rows and files, and a comparison of rows' outlines.
Thirteen scripts still showed lost or wrong results.

## Where to cut

A model of two ranks went through all 18 orders of a step made of collectives, a restart file and outputs.

| cut | loses output | repeats appended rows | exact |
| --- | ---: | ---: | ---: |
| at the close | 14 | 2 | 2 |
| at the next collective of all ranks | 4 | 2 | 12 |
| just before the next restart file | 2 | 14 | 2 |

The last rule's two losers declare a step done before they compute it, and lose on any cluster. Repeats can be seen and named, and losses cannot. So the last rule
was chosen. It costs up to one more interval of work at a restart. A program that wants an exact restart calls `gridspan_checkpoint()`, which is now collective.

## Decisions within that rule

These were reasoned out and then tested.

**Writes are not held.** The plan was to freeze every node's writes, publish, mark and thaw. But a held write keeps a page locked, and writing back a mapping waits for that page.
Instead, from its first publishing until the cut, a node publishes each write before it returns. The log already keeps causal order, so every start of it is then an instant. Only the call that fires the cut waits.
Its own file is the one whose pages the cut does not wait for.

**Not every change to a restart file begins the next.** Taken literally, a header that is closed arms the cut, and the first rank's part fires it: the checkpoint is then half a file at every step.
That is a state which a crash can leave, but the worst one. So a change begins the next file only if it cuts, replaces or removes the finished one, or if a rank writes over a file that it has itself finished.
This chooses among true instants, so a wrong choice is no worse than a crash. A first idea, to fire when a byte of this round is overwritten, never fires for a file whose steps write other bytes and then one header.

**A step may write several files.** At first any new matching name began the next restart file. An independent test wrote `restart.step` and then `restart.field`: making the second fired a cut,
and every later one then fell between the two, with exit 0 and a wrong result. Now a new name begins the next only if it differs from one of this round in nothing but its numbers,
and writing again the first file that a rank ever finished always does. That pulls the cuts back to the start of a step.

**When ranks are in step.** Equal counts of files alone pair a rank that had nothing to write at step 2 and has finished step 3 with one that is still at 2. Equal counts of collective calls alone
always hold in programs that make none. The rule is: equal counts of calls, which are either new or go with equal counts of files.
A second rule was built for ranks that write in turn, with equal counts of files and equal *strides* of calls. The enumeration broke it at once: rank 1 writes only at steps 1 and 2, and rank 0 only at 3 and 4. It was dropped.

**What existed at arming** is known only if other nodes' open files are in the log. So under `--checkpoint-on` the close that arms has all nodes publish. Under `--checkpoint-each` each rank's own close is its mark:
one mark for all would miss a rank that overwrites its state before the slowest has finished.

**`$GRIDSPAN_CHECKPOINT`** must be in the tree for its writes to be seen. A second mount would have lain inside the sandbox's own folders, so it is a hidden name in the working directory.
With `gridspan_checkpoint()` it stays on the node's disk, since nodes without FUSE need that path anyway.

**A collective call can deadlock** a program that did not: a rank may wait in it while its MPI holds a message that another needs to get there. So the waiting rank calls `MPI_Iprobe` every millisecond.
A rank that finalizes releases the others, with no checkpoint.

**Repeated rows are remembered by path.** At first they went with the inode, so a program that packed or summed its table and removed it exited with 0.
A copy that replaces the table, as `sed -i` makes, stands for it unless it is shorter.

**Kept:** the flush of C's, Fortran's and Python's buffers before a restart file is closed. It only adds rows that the program has written, and without it programs that were right would lose some.

## What is left to the user

- A pattern that matches both a draft and its final name, or a file and its backup, gives calls that look alike. A move from one matching name to another is taken for the draft's.
- A restart file that is only ever appended to takes no checkpoint. Nor does one shared file under `--checkpoint-each`, if some rank never writes to it, nor files that ranks write in turn between collective calls of all ranks. The job says so at its end.
- A pattern that leaves one number open [says that it is the step](which-number-is-the-step.md).
- One rank that writes over its own header in a second `open` begins a next file. The checkpoint is then what a crash between the two would leave.
- Printed rows that come twice give a notice and exit 0. Nearly every solver prints its progress, so exit 5 would mark every restart.

## What became of the tests

| test | now |
| --- | --- |
| `core/folder`: the four of ranks' own points | Every log of five changes out of seven kinds (16,807) restores the live folder at each cut. As many programs are saved just if all that existed is intact. |
| `mpi/checkpoints.rs`: MPI-IO, emptied files, headers, turns, renames, markers, rows and frames after the restart file | Seven ways of writing a restart file leave the files and printed rows of the stock MPI, killed at the same instant and run again, and exit with 5. |
| looks, idle steps, ranks far ahead | `what_counts_as_a_restart_file…`, `ranks_are_never_paired…`, and every order of two ranks in `core/folder` |
| an idle first step in a script, an `rmdir` after a late move, a file on tmpfs, a file that is only appended to | Gone with the guesses that they tested. No checkpoint is assembled, and only files in the folder are watched. |
| buffers, a full disk, links and times | As before, with one more restart file or with the call |
| `files.rs`: a restart file that fails to close | Gone. It kept ranks' counts alike. The program gets the error, and a full disk restarts the job. |
| `slots.rs`: a mapped write that blurs a checkpoint | The checkpoint is exact, and is no longer skipped. |
| `losses`, `rows`, `restarts`, `changes`, `conflicts`, `unshared`, `site/*`, `testing/audit` | Scripts that wrote a file only to take a checkpoint make the call, with the same demands. `rows.c` has the rows of the repeated steps twice. |
| `unshared.rs`: rank 0's checkpoint for all ranks | Refused without the shared folder |
| `ranks/*` | The same checker and the same comparison with one machine. With restart files the last checkpoint is a step earlier, and with files the job names them by `--restart-files`. |
| the scheduler's two tests of skips and looks | Gone: a skipped cut is never reported to it. The simulator's ranks are unchanged, since it only sees numbers. |

## Details, as of release 0.5

### Calling for a checkpoint

`gridspan_checkpoint()` is in `gridspan.h` and the Python package. A program that should not link to
Gridspan can declare `int gridspan_checkpoint(void) __attribute__((weak));`.

- It returns when all ranks have called it, like a barrier. Once any rank has finalized or exited it takes no checkpoint, and the job's log says so.
- It is the only way with `--no-shared-folder` or `--in-place`.
- `$GRIDSPAN_CHECKPOINT` is then on the node's own disk, and must fit its limit of scratch space. All ranks' may have 50,000 files, whose list may take 16 MiB.
  A link to a file or a folder outside it comes back as what it led to.

### Using the program's own restart files

```sh
gridspan mpirun -n 60 --checkpoint-on melt.restart lmp -in melt.in
gridspan mpirun -n 60 --checkpoint-each 'state.*' --restart-files 'field.*' ./solver
```

Use `--checkpoint-on` for one restart file, whichever ranks write it, and `--checkpoint-each` if every rank writes its own. Name only what the program reads when it starts again.
The pattern may match a file's name, its path within the job's folder or `$GRIDSPAN_CHECKPOINT`, or its whole path. One that begins with `./` matches only a path within those two.

| step | what counts |
| --- | --- |
| The restart file is **finished**. | All who changed it have closed it, or it is renamed into place. Under `--checkpoint-each`, every rank has finished one since the same collective call of all ranks, or, with no such calls between steps, equally many. |
| The next is **begun**. That call waits while the checkpoint is taken. | The finished file is cut short, replaced or removed. Or a rank that has finished it writes over it, or makes a file of a later step. Appends, other ranks' parts, and further files of the step begin nothing. |

So a restart goes on from the last restart file but one, and a program that writes only one takes no checkpoint. A job that ends without any says so.

- **The program repeats the steps since that file, with their outputs still there.** If it appends again to a file that had grown since, `mpirun` names the file and exits with 5: some rows may be there twice.
  A program that rewrites its outputs, or cuts them back as GROMACS does, exits with 0. Printed rows of those steps come twice, and `mpirun` says so.
- **An old restart file is never paired with newer state.** If anything else that existed when it was finished is overwritten, moved or removed before the next is begun, that checkpoint is skipped.
  The one before stays, and the job's log names the file.
- **`--restart-files GLOB` says that such files belong to the restart state,** as does all that is in a folder which matches. The first change to one then takes the checkpoint. Give it, as often as you need, for files that
  a step changes *before* its restart file. That also keeps a table's rows from coming twice.
- **The pattern says which number is the step.** It is the one that the pattern leaves open, not counting the rank's own under `--checkpoint-each`. If there are several, as in `restart.7.2` or a date, mark it:
  `'restart.{step}.*'`, `'wrfrst_d0?_{step}'`. A file may then be opened any number of times in its step. Without the mark such names take no checkpoint, and the job's log says so. If no number is the step, as in `part0` and `part1`, give the last as the pattern, and the others to `--restart-files`.

### Buffers

A rank that calls for a checkpoint or finishes a restart file first flushes `std::cout`, and what C's streams, Python's files and the units of gfortran's shared library (release 8 or later) hold for files and for its standard output.
Rows in any other buffer are lost by a restart, as on one cluster: flush a C++ file stream, an asynchronous unit or a compressed file that stays open.
Under `--checkpoint-on`, ranks that write no restart file flush their own files, and their `std::cout` is unbuffered unless it is redirected.

[examples/lammps/melt.in](../examples/lammps/melt.in) carries Debian's LAMMPS over the loss of a site with its own
restart files.
