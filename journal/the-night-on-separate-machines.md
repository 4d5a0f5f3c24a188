# The night on separate machines

**The question.** Do the mended link controller, the plan in blocks and the tiles hold at full size? One machine cannot say: its links have no jitter, and it cannot hold 400 GB or run 3,000 nodes at their true rate.
[The last rewrite of the fabric](the-ring-that-collapsed.md#why-it-was-taken-out-again) looked good on one machine, and starved luanda on many. The goal is 1,390 s for a floor of 1,332.4, right in every cell.

**The smallest cluster that answers it.** The survey needs 24 disks, and the other 2,500 nodes 26 machines. With 14 gateways and 5 replicas that makes 69.
