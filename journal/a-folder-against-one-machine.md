# Checking a job's folder against one machine

**The problem.** "The same files as on one cluster" is easy to claim. So every check runs one script twice, under the stock
launcher and across sites, and compares names, modes and bytes. Ranks write down all that they read, which makes a stale read a
difference between files.

## MPI-IO

Both MPIs assume more than NFS gives. They read and rewrite the holes between a rank's pieces, and ROMIO's `MPI_File_sync`
skips the `fsync` on a rank that wrote nothing. Their own NFS modes lock round every access, Open MPI's the whole file: a round trip to the
sequencer for each write, and writers in turn. That was read in their sources, and not built. Instead `MPI_File_open` adds `O_DSYNC` to what the MPI opens, and the
mount then publishes each write and refreshes before each read. Neither crosses a link.

## What the checks found

| check | what it saw | why |
| --- | --- | --- |
| six ranks store columns of one mapped NumPy array | one column was zeros, once | a page that had been cached through a read-only descriptor was compared with newer bytes than it held |
| schedule 70 of 100 | a counter under `lockf` was short by one | see below |
| schedule 95 | a rank restarted from nothing | the test: after a restart from the last checkpoint, rank 0 deleted its restart file before another had read it |
| schedules 5, 11 and 17 | a daemon ended by itself | the test: a replica that cannot write its log stops by design |
| GROMACS | velocities differed in the fourth decimal | two stock runs differ too. With `-reprod`, and no global sum that feeds back, the trajectories are equal bit for bit |

**The counter.** Only the first step's increment was lost, when the file grew from 0 to 8 bytes, and only with two ranks on a node. Before a read
Linux asks for the file's length, but it ignores the answer if the file's pages were invalidated meanwhile, as they are for a neighbour's lock. The read then ends at the
old length without asking us. With neighbours that lock in a loop, 41 of 50 reads were short. The first idea, to invalidate nothing for a rank that only queues, would have left unlocks, which gave 39 of 50.
Now a lock, a sync, or an open of a file that is open already stores the file's last byte in Linux's cache, which sets its length unconditionally.

## Other projects' tests

By hand, on three sites, before that fix. `fsx` passed 5,000 operations at each site, mappings and holes among them. All 21 of the ROMIO tests that were tried pass under MPICH;
one needs a single `malloc` arena, since it keeps the distance between two allocations in an `int`. Under Open MPI 17 of them compile and 16 pass. `atomicity` did
not end in 60 s on a loaded machine.

## Details, as of release 0.5

### What has been run

`make test` runs hpcc, LAMMPS, ScaLAPACK's LU and inversion tests and an mpi4py program across three
sites, at small sizes. By hand, on four ranks at three sites with Debian's own input files (with an earlier release only):

| program | outcome |
| --- | --- |
| hpcc | `Success=1` |
| 15 of ScaLAPACK's double-precision drivers, under each MPI | 14 pass, with no failed check. `xdllt` is stopped because its ranks disagree on a collective: a [known deadlock](https://github.com/Reference-ScaLAPACK/scalapack/issues/121), which also hangs the stock launchers |

LAMMPS's time beside the stock MPI's, and other projects' tests, are in [the journal](measurements-of-the-collectives.md#lammps).
