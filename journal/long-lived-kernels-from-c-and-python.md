# What a chunk costs a kernel that stays alive

**The problem.** A kernel that loads tables, or an interpreter, cannot be started for every chunk. The
target is under 1 ms of overhead a chunk.

**Measured** with `examples/c-kernel` on 2,000 chunks of 1,000 bytes, `--local` pinned to one core, three
runs each. The time covers everything: cutting the chunk, the hand-over, checksums and combining. The
machine was shared (load about 130 on 32 cores).

| | wall time | a chunk |
| --- | ---: | ---: |
| started for each chunk | 5.98-7.29 s | 3.0-3.6 ms |
| `--long-lived` | 0.46-0.50 s | 0.23-0.25 ms |

`--local` flattered it. On a lab with one node, 10,000 such chunks first took 33.7-35.0 s from submit to
saved: 3.4 ms each. After a node began to load its chunks over one connection (a0ebe93, though other
changes came with it) they took 3.9, 4.1 and 5.4 s: **0.39-0.54 ms each**, at a load of about 150.

**The C interface takes the command line's words** rather than a structure. A structure would need a
new version for each option, and a second copy of the checks and their messages. Python builds the
same words. The price is that a mistake is found when the program runs and not when it compiles.

**Python's native half is a member of the workspace whose only dependency on Python is behind a
feature.** A workspace of its own would have needed a second lock file, kept in step by hand; a plain
member would have made `make build` need Python.
