# Huge pages for a kernel's output

**The problem.** One node absorbed 3.6 GB/s of dense outputs on eight cores, where a loop that writes into a recycled file, maps it and adds it reaches 17. Most of the time went to Linux, which made and freed a new `memfd`'s small pages for every chunk.

**Why not recycle the file?** Its pages survive only if it keeps its length. A kernel could then see the last chunk's bytes, append in the wrong place, or skip bytes that should read as zeros, and nothing would say how much a `pwrite` had written.
That is safe only for kernels that use the library.

**The options,** in core-seconds a GB, for one thread and outputs of 100 MB. Each cell has two runs on a busy machine.

| the file | write | read into the pool | close |
| --- | --- | --- | --- |
| a new `memfd` | 0.45, 0.58 | 0.34, 0.27 | 0.10, 0.11 |
| a recycled one | 0.21, 0.15 | 0.14, 0.13 | 0 |
| a new one on a `tmpfs` with `huge=always` | 0.17, 0.19 | 0.10, 0.10 | 0.00 |
| the same with `huge=within_size` | 0.25, 0.16 | 0.13, 0.14 | 0.02, 0.03 |

The add takes 0.08. To add each piece as it is read, in place of a pass through the pool, saved only 0.02, so I left that out.

**The choice.** A new file of huge pages is as quick as an old one, and starts empty. A `memfd` follows the host's setting, which is seldom on, so each node makes a `tmpfs` of its own in a user namespace, and mounts it nowhere.
Outputs of 4 MiB and more go there. Such a file cannot be sealed, so it is read before its slot takes the next chunk. It is read and not mapped, since a kernel that lives on could cut it short under the node.
Landlock lets a program reopen a `memfd` as `/dev/stdout`, but needs a rule for this file system. Combines may now use half of the cores, and not an eighth.

**What it gains.** One node with eight cores took 128 outputs of 100 MB. The builds took turns on a quiet machine, with six runs each. The newer has other changes too, and I did not time the two of this page apart.

| | before | after |
| --- | --- | --- |
| GB/s, from submit to saved | 1.4, and 3.6 to 4.4 | 4.9 to 5.9 |
| to the last chunk | 1.5, and 4.4 to 5.4 | 6.0 to 8.1 |
| the node's core-seconds a GB | 0.80 to 1.28 | 0.54 to 0.70 |

The plain loop reached 10.8 to 15.6 in the same runs, so this is about 42% of it, and the goal of 70% is missed. The table above predicts 0.2 core-seconds for the node. I have not found the rest.
A quarter of each run is the save, and eight threads share the memory's bandwidth, which my trial with one thread left out.
