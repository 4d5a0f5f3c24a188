# The collectives, call by call

[The design](../docs/design/collectives.md) gives the outline. This page has the mechanisms of release 0.5.

Under `gridspan mpirun`, these calls are Gridspan's own, on any intracommunicator and from C, C++,
Fortran and mpi4py, with Open MPI or MPICH (whose `_c` forms count too). Each has its blocking,
[non-blocking and persistent](../docs/design/collectives.md) form:

| calls | between sites | within a site |
| --- | --- | --- |
| Barrier | one step, on the routes of least delay | up one tree and down another |
| Bcast, Allgather(v) | up to 512 KiB a site: one step. Larger: pieces on many trees | down a tree, a megabyte at a time, as the pieces come |
| Scatter(v), Gather(v), Alltoall(v, w) | one flow for each pair of sites, over all routes | through the site's leader |
| Reduce, Allreduce, Reduce_scatter(_block) | up to 512 KiB: one step. Larger: stripes, with owners chosen by link cost | a binomial tree, stripe by stripe |
| Scan, Exscan | the same, with one value out and one in for each run of neighbouring ranks | up and down that tree |

A site's leader is its lowest rank in the communicator. Everything else is the vendor's, through the
tunnel: neighbourhood collectives, intercommunicators, and [part of making communicators](../docs/design/collectives.md).
So is a communicator within one site, except for reductions of floating-point values
or with a user's operator.

The wide-area algorithms are in `crates/core/collective`, and the library in `crates/mpi/preload`.
[The architecture](three-paths-through-the-code.md#the-path-of-one-broadcast) follows a broadcast through both.

## The order of a reduction

The **combine order** of a list: combine entry `2i` with entry `2i+1`, in that order; a last entry
with no partner moves up unchanged; repeat until one is left.

- By default each site's ranks are combined in that order, ascending. The sites' values are then
  combined in that order, with the sites sorted by their lowest ranks. The bits depend on the values
  and on which ranks share a site, and never on link speeds, the root or timing.
- The sites are those of the job's **first start**, so a restart changes no bit. A site that then has parts of those groups sends a value for each part.
- With `--reproducible`, and for every operator that does not commute, the list is all the ranks.
  The bits then do not depend on the sites either. A site whose ranks are not neighbours must send
  several values instead of one: under `--map-by round-robin`, one for each rank.
- A scan gives each rank the combine order over the ranks up to it in those same cases, and within one site.
  Otherwise each run of neighbouring ranks at one site is first made one value in the combine order, and the runs are combined from left to right.
- The three forms of a call give the same bits.

## Non-blocking and persistent calls

Such a call runs the blocking call's code on a thread of its own, so it moves while the program computes. Up to 16 of a
communicator's calls run at once, and the others wait in order. Persistent calls may be started in any order.

- **The MPI needs no locks.** The thread never sends or receives through the vendor. Within the site it uses TCP connections
  of its own, or the gateway where those are blocked. It calls only the vendor's arithmetic and packing.
- **The request is the vendor's**, and has nothing to do. Every Wait and Test hides it from the vendor until the thread has
  ended, so it mixes with any other request. The program may free the communicator, datatype or operator meanwhile.
- **A user's operator runs on the program's own thread**, within its next MPI call, as under the stock MPI. Only if a blocking call of the vendor's makes no poll that Gridspan sees
  for 5 s does it run on the background thread, which has other thread-local variables and a stack of 32 MiB. Under MPICH with `MPI_THREAD_MULTIPLE` it does so after 0.1 s of any such call.
- A floating-point reduction within one site gets no thread if all ranks' values are 512 KiB or less together. The vendor
  gathers them, and each rank combines them when it waits.

[Why a thread, and why not the vendor's](progress-without-the-vendor.md).

## Making communicators and windows

A split's exchange of colours is Gridspan's, and takes one wide-area step. Agreeing on the new communicator, and the collectives inside a window's
calls, are the vendor's, and cross the wide area several times. So make communicators and windows once, and not in every step.
[Why they are no faster](communicators-in-two-steps.md).

## Ranks that disagree

Every message between sites names its incarnation, communicator and call number, and the call's kind,
root and size. If ranks differ, the job fails at once and is not restarted:

```text
ranks disagree on collective call 1 on MPI_COMM_WORLD: rank 2 called MPI_Bcast of 4 bytes with root 0, but rank 3 called MPI_Bcast of 4 bytes with root 3
```

Ranks are numbered as in the world, and calls from 0.

A call within one site is compared afterwards, since an exchange would take as long as the call. A rank that has made no call for 3 to 6 s has the site proxy compare its last 64,
and `MPI_Finalize` compares a checksum of all. The counts of the `v` and `w` forms are not compared there.

Ranks that wait on different communicators are not noticed, nor are neighbourhood collectives and intercommunicators, nor a blocking call at one rank where another makes the non-blocking one.

## The log

With `-x GRIDSPAN_COLLECTIVE_LOG=DIR`, each rank appends a line to `DIR/INCARNATION-RANK.jsonl` before
each of these calls returns:

```json
{"incarnation":0,"rank":1,"communicator":0,"members":3,"call":0,"kind":"Bcast","root":1,"sent":0,"received":7805455273415342530}
```

A non-blocking call has the `kind` of its blocking form, and is written when it ends. A persistent request counts as a communicator.
Communicator 0 is the world. Among the lines of one incarnation, communicator and call:

- `kind`, `root` and `members` are equal;
- for Bcast, Allreduce, Allgather(v) and Barrier, `received` is equal;
- for Scatter(v), Gather(v) and Alltoall(v, w), the XOR of all `sent` equals the XOR of all `received`.

A library built with `--features planted` and run with `GRIDSPAN_PLANT=stale-message` hands over an
earlier call's data once on each stream, so that a checker can be seen to catch it.

## Tests

`make test` runs `testing/system/tests/collectives`: random calls in all three forms on random communicators, against the vendor's results and the documented order, under both MPIs.
Buffers over 2 GiB run only with `--ignored`. [The journal](measurements-of-the-collectives.md#tests) has runs of MPICH's and mpi4py's own suites. None gave a wrong value, and those that make 100,000 communicators or many small non-blocking calls ran out of time.

## Limits

- [The figures](../docs/results/performance.md#collectives) need a core for every two ranks or so. With six ranks to a core, large calls took two to seven times as long.
- Within one site, floating-point reductions of a few KiB take up to twice the stock MPI's time, since they keep the combine order.
- A large broadcast relays only through sites that have ranks in the communicator.
- While an MPI job runs, a link that looks slow or stays busy is still probed with padding, once in two minutes. A broadcast at
  that moment can bring more than 1.05 times its size into a site.
- A non-blocking call that spans sites uses TCP within them, even where blocking calls use shared memory or InfiniBand.
- Under `--map-by round-robin` a scan sends and receives a value for each rank.
- The blocks of Scatter, Gather and Alltoall pass through the leader even between ranks of one site.
- A root that is not its site's leader sends it a whole broadcast before any of it leaves the site.
- A buffer whose datatype is not a plain run of one basic type is packed into a copy, and Allgather
  always keeps a second copy of its result.
