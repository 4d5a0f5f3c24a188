# Real nights against simulated ones

**The problem.** The cost model had been tuned in the simulator alone. So each workload was run once on real processes
at 876f060, on a machine that ran nothing else. [The table](measurements-of-0.3-and-0.4.md#real-against-simulated) has them
within 0.02 of the simulator, but for `dense` (0.03) and `many-cores` (0.06).

**The simulator read ahead where the fabric did not.** A detour must beat waiting. The simulator reckoned the wait from
what higher priorities leave of the direct link, so behind a full link any detour won. The fabric reckons it from the
whole capacity, and asked a relay to save a second for `Spare`, which never happens. In a real `many-cores`, Delft got 53
of its 1,758 chunks by reading ahead and Halifax 107 of 1,166. They had no stock for a drop to draw on.

Simulated, two seeds each, or one for the dips. In a dip Bergen's two fast links fall to 40% for 8 s.

| | the old simulator | as the fabric was | `Spare` relayed like `Feed` (kept) |
| --- | --- | --- | --- |
| `night` | 1.044, 1.049 | 1.045, 1.048 | 1.046, 1.047 |
| its `Spare` bytes, in surveys | 0.55 | 0.21 | 0.57 |
| `night` with a dip | | 1.059 | 1.046 |
| `many-cores` with a dip | | 1.121 | 1.115 |
| `bad-night` (real: 1.164) | 1.144, 1.161 | 1.151, 1.189 | 1.123, 1.142 |
| its bytes on the wide area, in surveys | 1.25 | 1.25 | 1.37 |
| `long-shots`, the same | | 2.05 | 2.29 |
| 40 random nights: mean, worst | | 1.066, 1.146 | 1.065, 1.161 |
| a tenth of the rates, 2 MB chunks, and a dip | | 1.056 | 1.071 |

**The choice.** The simulator now reckons as the fabric does, and both take the penalty from `Priority`. Relaying buys
time when links drop, and lets staging use every route. It costs up to a fifth more bytes, on links that were idle. The last
row took 1.101 before and 1.086 after on real processes, but on a busy machine and with other changes between. **The gain
has not been confirmed on a quiet one.**

**A wrong guess.** On a busy machine `many-cores` lost Oslo's slots for 18 s, and I took it for a fault of one link. All the
starved sites were getting equal bytes, so it was the source that was short, most likely of cores. Equal bytes put any
shortfall on the largest site. In the quiet run the emulator was 2.3 ms late, ten times the usual, so that 1.178 may be
the machine's. It has not been repeated.

## Where the simulator is still too hopeful

- **The start.** The first kernel starts after 0.4 to 0.8 s at the survey's own site, against 0.24 s. That is 0.005 of a shrunk night.
- **Reading ahead on thin links is thrown away.** Where a chunk takes about `SPARE_PATIENCE` to cross, nearly every one is asked
  for twice, and what had come of it is lost. The last row put 1.70 surveys on the real links and 1.5 on the simulated ones,
  and `lossy` 1.71. A stream's priority is now [raised in place](reading-ahead.md#raising-a-fetch-in-place).
- **`dense`** put 1.77 surveys on the links against 1.67, and Luanda computed a tenth less. The cause was not found.
