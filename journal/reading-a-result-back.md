# Reading a result back

**The problem.** A tile may be written hours before its job ends, so the seal read every block back against its checksum. The user waited for that.
A store host with 400 GB of a result and a disk of 1 GB/s needs nearly seven minutes, by arithmetic. The simulator does not charge it.

| option | why, or why not |
| --- | --- |
| Read nothing, and leave it to the scrubber | A disk that never gave a block back would count as holding a saved copy for up to a week. |
| Read each block once, soon after it is written | A job of a month would then rely on checks that are a month old. |
| **Read each block soon after it is written and again as it ages, and at the seal whatever is still due** | Kept (`storage/src/partial/read_back.rs`). |

**The rule.** One thread reads back the blocks that have never been checked, or not for 40 minutes. A block that is read for another replica counts as checked.
A block that is written again, or that fails, counts as unchecked. The seal reads every block that has no check from the last hour, and at least the 1,024 least trusted.
So up to 1 GiB of a result on a host is treated exactly as before, and if the thread falls behind, the seal is slower and no less safe.

**What it gives up.** In a larger result, rot in the last hour before the seal can go unseen by the seal. It is then treated as rot just after the seal always was:
no reader gets a bad byte, and a fetch or the scrubber has the copy repaired from another replica.
A long job also rereads its finished tiles every 40 minutes, which is 170 MB/s for those 400 GB.

**Measured,** once each, on the storage library alone, with a result of 3 GiB:

| | the seal reads | outcome |
| --- | --- | --- |
| nothing read ahead, as before | 3,072 MiB | saved |
| read ahead | 1,024 MiB | saved, with the same digest |
| read ahead, with a byte of block 3,000 changed first | 1,024 MiB | refused, naming that block |

The first two took 0.48 and 0.45 s, since the file was still in memory. The gain is for results that are not, and **no such result has been timed.**
No lab test has a result large enough for the thread to read anything; the rule and the bookkeeping have unit tests.

## Why it is not in 0.5

It was reverted, and the commit "Read a large result back while its job runs" has the code. Rot within the last hour could pass the seal, so a result could be called done with fewer sound copies than a majority.
The only time that was measured did not improve (0.48 and 0.45 s, in memory), and no lab test was large enough to reach it. The seal reads everything.
