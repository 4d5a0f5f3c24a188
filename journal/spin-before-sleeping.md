# A waiting rank spins first, unless its core is wanted

Two demands pull apart: waiting ranks must not burn a crowded machine's cores, and the calls that go
to the vendor within one site may cost at most 5% more than without Gridspan.

The first rule was to sleep after 16 empty polls. I expected the 5% to be about the few attribute
look-ups in the dispatch. `examples/collectives/overhead.c` makes each call alternately through
Gridspan and straight into the MPI library, and showed that the look-ups are nothing and the sleep is
everything: 16 polls last less than one small message, so nearly every step of a collective pays for
a wake-up.

Now a thread spins for up to 2 ms more. Every 50 us it yields, and asks the kernel whether that
switched threads. If it did, the machine is crowded: the thread sleeps as before, and does not try
again for a spell that grows to 4 s.

Time through Gridspan over time straight, 4 ranks on loopback TCP, medians of 201 bursts, one run
each. The machine was shared (load 120 on 32 cores), so the ranks ran under `chrt -f 1` to stand for
nodes with cores of their own.

| call | Open MPI, sleeping | Open MPI, spinning first | MPICH, sleeping | MPICH, spinning first |
| --- | ---: | ---: | ---: | ---: |
| Barrier | 3.50 | 1.002 | 4.58 | 1.005 |
| Bcast, 8 bytes | 1.01 | 1.003 | 1.31 | 1.012 |
| Bcast, 1 MiB | 1.38 | 1.013 | 1.54 | 1.026 |
| Allreduce, 8 bytes | 2.99 | 1.022 | 3.94 | 0.995 |
| Allreduce, 1 MiB | 1.27 | 1.009 | 1.58 | 1.003 |

Not built: judging crowdedness by ranks a host (the lab's hosts each see all the cores), or by the
kernel's count of running tasks (thousands of sleeping ranks look idle just before they all wake).
