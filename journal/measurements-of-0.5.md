# Measurements of 0.5

All ran on real processes with emulated links, on a machine of 32 cores that did nothing else. Every night that ended was right in every cell.

## Against 0.4

47dffda1 and a2068ad4 took turns, three times each, on new seeds. So 0.5 here lacks [the last changes to links](links-that-stayed-slow.md) and [to backup copies](where-the-last-tenth-goes.md).
Nights are at `--shrink 20 --thin 10` unless they say otherwise. To fit twelve workloads into an hour, **three labs ran at once,** which kept about 25 cores busy.
That was too many: `night` takes 1.07 alone, and 1.11 here. So compare the columns only with each other.

| over the floor | 0.4 | 0.5 |
| --- | --- | --- |
| `night` | 1.247, 1.120, 1.111 | 1.109, 1.126, 1.098 |
| `ring` | 1.370, 1.169, 1.497 | 1.144, 1.185, 1.180 |
| `lossy --mtu 1500 --tcp cubic` | 1.463, 1.299, 1.339 | 1.182, 1.227, 1.214 |
| `few-rounds --shrink 50`, the third run | 1.347, 1.382, 1.366 | 1.327, 1.282, 1.220 |
| `dense --thin 50` | 1.192, 1.174, 1.204 | 1.156, 1.179, 1.160 |
| `wide-aperture` | 1.184, 1.150, 1.154 | 1.145, 1.155, 1.164 |
| `bad-night` | 1.306, 1.264, 1.175 | 1.244, 1.300, 1.252 |
| `link-drop` | 1.202, 1.178, 1.178 | 1.231, 1.162, 1.221 |
| `leader-death` | 1.133, 1.109, 1.136 | 1.171, 1.117, 1.187 |
| `few-shots --shrink 50`, the third run | 1.760, 1.458, 1.402 | 1.624, 1.554, 1.600 |
| `uplinks` | 1.083, 1.094, 1.088 | 1.102, 1.112, 1.101 |
| `long-shots --shrink 50` | 1.174, 1.061, 1.183 | 1.215, 1.186, 1.190 |

The first round of 0.4 also waited 103 core-seconds for its host, where the others waited 5 to 10.

**Faster in every run** are `lossy` and `few-rounds`, whose third run puts 0.3 to 0.5 surveys on the links in place of about 3. `ring` has lost its bad nights.
**Slower in every run** are `uplinks`, by about 1%, and `long-shots`. The medians of `link-drop`, `leader-death` and `few-shots` are worse too, within the spread.
Every slow run of `long-shots`, in both releases, computed 37 to 52 chunks twice, and the one fast run 5. That fits the backup copies that have since been mended in the simulator. The others were not examined.

## Against the first version

2729474 and 1549997e took turns, at the same size, with the two nights side by side.

| | the first version | 0.5 |
| --- | --- | --- |
| `night`, over the floor | 1.081, 1.087, 1.070 | 1.093, 1.090, 1.084 |
| `bad-night` | 1.336, 1.316, 1.311 | 1.216, 1.200, 1.210 |
| chunks that `bad-night` computed twice | 44, 81, 50 | 181, 273, 359 |
| the machine's core-seconds for both, with the emulator's | 2,034, 1,752, 1,744 | 2,386, 2,280, 2,306 |

The bad night is 8% shorter. **The plain one is about 1% longer, and 0.5 needs a third more of the processor.** Neither meets its goal here, of 1.08 and 1.17.

## The league

`bench workloads/NAME.toml --shrink 20 --thin 100 --scale 50 --gateways 2 --gateway-mbit 800 --hosts 1 --seed 1`, alone on the machine, once each.
Two gateways of 800 Mb/s give a site [what its eight would have](the-league-behind-two-gateways.md).

| over the floor | f110f994 | 7d523499 | simulated |
| --- | --- | --- | --- |
| `league` | 1.123 | 1.116 | 1.079 |
| `league-spot`, with all 49 faults | 1.223 | 1.220 | no figure after 200 s |
| `league-gathers` | stopped | stopped | 1.372 |

So the league is within 4% of its simulation. Its links still carry 2.1 surveys, where the simulator counts 1.3.

`league-gathers` was stopped 280 s after the command began, of which the start takes about 60. So it takes over about 1.7 floors, or its check is slow, or it hangs.
The machine waited 700 and 1,700 core-seconds for its host in those runs, which may mean that it was short of memory. No logs were kept.
