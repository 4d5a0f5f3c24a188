# The night on separate machines

**The question.** Do the mended link controller, the plan in blocks and the tiles hold at full size? One machine cannot say: its links have no jitter, and it cannot hold 400 GB or run 3,000 nodes at their true rate.
[The last rewrite of the fabric](the-ring-that-collapsed.md#why-it-was-taken-out-again) looked good on one machine, and starved luanda on many. The goal is 1,390 s for a floor of 1,332.4, right in every cell.

**The smallest cluster that answers it.** The survey needs 24 disks, and the other 2,500 nodes 26 machines. With 14 gateways and 5 replicas that makes 69.
They had 222 cores. The links were shaped to `halvard.toml`, with packets of up to 60,000 bytes, and the kernel was paced.

## The first night

It ran at 85254210, which has the controller, the plan in blocks and the first tiles. It took **1,401.7 s, or 1.052 floors**, and all 500,000,000 cells were right. The goal is missed by 12 s, and 0.4 took 1,396.9.

**The fabric holds.** All five links into luanda were full whenever I looked, and it computed 11,680 chunks, as in earlier nights. 27 of the 30 link directions were estimated within 12% before the job. No gateway took over 494 MiB.

| where the 69 s went | |
| --- | --- |
| The near sites began at 20.5 to 23.4 s, and luanda at 56.3. | One of bergen's three gateways read the whole model, at 800 Mb/s, beside its part of the survey. The holder's disk gave over 1 GB/s. |
| The sites ended between 1,389.4 and 1,395.9 s. | The last round of 38-second chunks. |
| The save took 5.5 s. | 0.4 took 1.7 s. |
