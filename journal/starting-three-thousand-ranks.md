# Starting 3,000 ranks on one machine

The target is 30 s. Each emulated node has its own PMIx server, so anything that a node or a rank does for
every other rank is done nine million times on 32 cores. The machine was shared, at a load of 150 or
more, so processor time is the figure to trust.

| Open MPI, round-robin, hello and exit | processor time: nodes | ranks | last line printed | command ends |
| --- | ---: | ---: | ---: | ---: |
| 3,000 ranks, first version (`6e68178`) | | | | 54 s, and 114 s under a profiler |
| 1,500 ranks, first version | 52 s | 80 s | 10.0 s | 15.5 s |
| 1,500 ranks, with the two changes below (`aac33ca`) | 44 s | 45 s | 7.4 s | 12.3 s |

- **A wrong guess:** that a node need describe only its own ranks to PMIx. Version 4.2.2 fails
  (`NOT-FOUND`) on a rank of which it knows nothing, so each gets one small entry. There is still no map of nodes.
- libpmix's list builders copy each nested 552-byte entry again at every level. The entries are now laid
  out directly, as the standard's ABI allows.
- Over half of the ranks' time was `MPI_Group_translate_ranks`, which the collectives called to learn
  where the world's ranks are. Open MPI searches the whole group for each rank, even within the world's own group.

## Taking the squares out

Two costs still grew with the square of the ranks. These runs had 14 cores; the processor time is of everything on them.

| 3,000 ranks, hello and exit | processor time | last line printed |
| --- | ---: | ---: |
| Open MPI, an entry for every rank, under a profiler | 391 s | |
| Open MPI, entries for the node's own ranks and the last (54efa63) | 312 s | 18.6 s |
| MPICH, asking its node for each address | 1,178 s | 82.3 s |
| MPICH, fetching them all at once (cdb71af) | 332 s | 19.7 s |

- **The wrong guess above was itself half wrong.** PMIx's source shows that it skips unknown ranks, but returns the
  outcome of its last look-up. So one entry, for the last rank, is enough.
- MPICH gets each rank's address with a round trip on a socket: nine million in all, each with two wake-ups. Its PMI
  client is linked in and cannot be replaced, so the preloaded library answers in `write` and `read`. That commit also
  [ended the ranks' sessions](three-thousand-busy-ranks.md), which has a part in the gain.

On an idle machine of 32 cores all ranks have started and made a first collective call after 10.6 to 12.9 s (2040ec5, 12 jobs).

## Waiting

Ranks sleep only inside calls that are known to block, rather than everywhere but in the tests. A call that
nobody listed then spins as it always did, and never sleeps by mistake.

**A wrong guess:** that an MPI which waits is always polling its sockets. In two seconds of waiting, ranks
that had no TCP connection yet used 214 to 231 ms of a core under Open MPI, which then polls only every 10 ms
and spins in between, and ranks under MPICH used up to 1,283 ms: UCX does not poll at all without a connection, and
polls a writable socket over and over while a peer has yet to answer. With a tick rate of 1 µs, and naps in
`ucp_worker_progress`, no rank used over 21 ms. A tick rate of 0, the obvious value, hung every job.

## One-sided calls from mpi4py

mpi4py asks for `MPI_THREAD_MULTIPLE`, and Open MPI's only one-sided component for TCP then refuses every
window. Lowering the level behind the program's back would let threaded programs corrupt memory in
silence. The refusal is instead put off until a second thread calls MPI.

## Two faults that were not ours

- Debian's `xdllt` (ScaLAPACK) stopped with "ranks disagree": rank 0 in an Allreduce, rank 2 in a Bcast. It is a
  [known deadlock](https://github.com/Reference-ScaLAPACK/scalapack/issues/121) that comes and goes. Under the stock launchers
  it hung in two runs of four, once with each MPI, and after the same test as here.
- `MPI_Put` missed its target under MPICH when the test was built without optimisation. So it did under the stock
  `mpirun`. Aligning the window to 16 bytes cured it.
