# Loading a node's next chunk ahead

**The problem.** [At full size](the-third-table-at-full-size.md) the slots of `inversion` spent 7 s of a step of 74 loading chunks and cutting their boxes.
That page says that nothing is fetched while a kernel runs. In fact a leader did queue a node's next chunk, but only while the job had over eight rounds left, for fear of the tail.
A step has thirteen rounds, and a node gets no queue until its first chunk has ended. So about eight of its thirteen loads held its slot.

## Options

`inversion --thin 20 --core-speed 0.15`, simulated, so that a load takes a few tenths of a second. These are the means of the three later steps of two seeds.

| chunks are queued | taken back for idle slots | floors |
| --- | --- | --- |
| until eight rounds are left, as before | no | 1.175 |
| until three are | no; yes | 1.153; 1.156. One first step took 1.23 |
| **while a round of the site's chunks has no node** | **yes** | **1.150** |
| while half a round has none | yes | 1.145 |
| always | yes | 1.147 |

Queueing in the last round gains nothing that can be told from noise. A queued chunk cannot move to another site, and with a quarter of a round the later runs of `few-rounds`,
`few-shots` and `batches` lost up to 0.03, 0.04 and 0.24. With a whole round they moved by 0.05 at most, and the other nights by 0.03, either way.

A leader now also takes queued chunks back when slots stand idle with nothing left to start. That costs only the load, and means that a slow kernel holds up no chunk but its own.

**Not built:** telling a node which chunk it will probably get, without giving it. That binds nobody. But the last runs are of one or two chunks, so half of the loads would have had no guess.

## Where a node's daemon spends its time

This is a profile of 24 daemons in a lab with that workload's chunks, boxes and outputs, on an overloaded machine, with 1,053 samples. It also has the start of their kernels.

| | of the samples |
| --- | --- |
| `write`, of boxes and of partials | 17% |
| `read`, mostly of tiles | 10% |
| removing files | 4% |
| starting sandboxes | 6% |
| checksums; copies in user space; decryption | 2%; 3%; 1% |

Nothing stands out. A box of 32 MB is read from its tiles and written again, and only a mount in place of a file would spare both passes. So that was left as it is.

## What is left

- The first two loads of each slot still hold it, and so does the last.
- The 4 s before the first chunk and the 5 s of last chunks are as they were. A chunk takes 1.7 to 5 s, so part of the latter is the workload's.
- [At full size](the-fifth-table-at-full-size.md) it gained nothing that can be told from noise: loading took 2.0 to 3.2 s of a step, and 2.3 to 4.7 without it. It costs each slot the memory of one more box.

## A hub's gateway in the league

In a run of the league on 12,000 nodes, `ps` showed each hub's main thread at a whole core, and earlier runs had shown the same of bergen's leader. **That thread does nothing.**
In a lab, `ps -L` gave it 15 s where `/proc/PID/task/PID/stat` gave it 0.01. It was showing the whole process's time.

With chunks of 100 kB and 220 nodes, a gateway's profile is flat: no function has over 9%, the heap has about 10%, and the kernel 35 to 37%. Two things could be trimmed, each for a tenth of a core or less:

- A working node and its gateway exchange four packets a second on timers: a heartbeat, two statements of use, and half each of a report of memory and an acknowledgement. Sent at common moments they would be 2.5.
- The holder resolves its exports' real paths several times for each chunk, which was about 50 calls of `readlink` and 4% of its time.
