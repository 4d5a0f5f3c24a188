# Sizing the demo's migration

The demo must fit two cores, run twice (on the sites, and with `--local`), give six sites work, and
prove that its picture is right. Times are for one serial run on a shared machine. Contrast is the
faintest pick on any reflector over the image's root mean square; the check demands more than 1.

| stations, spread, traveltime grid | shots | survey | time | worst error | contrast |
| --- | ---: | ---: | ---: | ---: | ---: |
| 32 m, ±1,280 m, 40 m | 251 | 60 MB | 15 s | 5 m | 1.5 |
| 32 m, ±1,280 m, 20 m | 251 | 60 MB | 40 s | 5 m | 1.5 |
| 32 m, ±2,560 m, 40 m | 251 | 109 MB | 28 s | 5 m | 0.9, fails |
| **25 m, ±1,250 m, 40 m** | 321 | 96 MB | 25 s | 5 m | 1.5 |

The first left time to spare, and a longer job gives the far sites more chance to join in. Finer
traveltimes bought nothing: the 5 m is half a cell of the image. I expected longer offsets to help, but
they brighten the middle of the line and not its ends, and the check failed there. Denser stations
give more chunks and the same image. Migrated shot by shot on two cores, the survey takes 14 s.

The survey and the image share a traveltime solver, so a fault in it could cancel. Against that, they
use different grids (10 m and 40 m), and the solver is tested against the closed form for a constant
gradient. The check can fail: with velocities 1% too high, all six reflectors are 14 to 40 m out, and
a test demands that this is refused.
