# A guard on the way back

**The problem.** [At full size](the-third-table-at-full-size.md) `offsets` took 1.26 to 1.35 floors where 0.6 took 1.19, and hardly any of its work was at two sites before the end.
On nominal links the simulator showed no fault: 242 s. With every link at 85% of its rate, which is about what real ones carry, it took 266 s, and 22 of them after the last chunk.

All figures are simulated, with `--thin 8` and seed 0. The simulator now prints how many bytes leave each site for replicas.

## The cause

**Results were sent to the survey's site, and then had to leave it again.** The reducers are bergen, aberdeen and delft. Oslo and halifax sent their partials to the reducer that could pass them on soonest by the links' capacities, which is bergen.
The documents said that they stayed at their own site, but that held only for wide partials. So 11 GB of result left bergen, of which 3 were its own, over the links that bound the job.
In the background they starved, and from three quarters of the job on they took the chunks' place.

## What each change gives

Each row includes those above it. Unsaved work is the most that a site ever had at risk, in seconds of its own time.

| | nominal links | at 85% | GB of results out of bergen, at 85% | unsaved at oslo, aberdeen, delft |
| --- | ---: | ---: | ---: | --- |
| before | 241.5 | 266.4 | 10.8 | 25, all, all |
| a. a heavy result's partials go to their own site's replica | 242.2 | **248.7** | 5.4 | all, all, all |
| b. tiles come from a busy source only if no other replica has them | 241.5 | 248.2 | 4.7 | all, all, all |
| c. a guard copies the partials, after the usual minute of grace | 241.5 | 248.5 | 4.8 | 86, 90, 93 |
| **d. without the grace** | 241.7 | 249.0 | 5.2 | **28, 39, 28** |

With links at 72%, the job went from 309.5 s to 287.5 with all four, and to 288.1 with a and b alone.

**The guard** is the reducer at the survey's site. No chunk needs the links into that site, and it would have copied every tile anyway. So it copies the partials in their place, and makes its own tiles.
That puts 5% more bytes on the wide area, and the replicas write 34 GB of partials for 19, which is 1.4 bytes for each byte of the five copies in place of 1.2. Letting it copy tiles as well took 2 s more at 72%.
The guard's own site is not guarded while its links are busy. If that site is lost, so is the survey.

| links at 85%, a site lost at 190 s | before: seconds; chunks repeated | a and b | all four |
| --- | --- | --- | --- |
| oslo, which computes about 1,000 by then | 311.5; 91 | 364.8; 990 | **287.1; 91** |
| aberdeen, about 340 | 353.0; 346 | 307.0; 347 | **288.1; 27** |
| delft, about 560 | 347.4; 561 | 320.1; 562 | **295.6; 46** |

Luanda has no replica, and sends to another site as before. It has up to 60 s at risk.

## What was tried and not kept

| | nominal | at 85% |
| --- | ---: | ---: |
| tiles yield until the last chunk, or until 90% | 241.8; 241.4 | 248.9; 248.2 |
| copies in the background keep to the direct link | 248.1 | 255.7 |

- Yielding for longer gained nothing in a calm night, and cost 5 s when aberdeen was lost.
- I expected direct links to help, since relayed tiles are a tenth of the traffic. But the guard's link from delft is thin, and its copies then lag by over a minute.
- **A class below reading ahead was not built.** It would have changed every queue of the fabric, and after change a there is little left for it to hold back.

The variants were environment variables, and were not committed.

## What is left

- **An inversion's later step still saves next to nothing before its end.** A long run can be saved only once it has ended, and [bounding runs cost more than it guarded](long-runs.md). The step takes about a minute, so that is also all that a lost site costs.
- A heavy result with wide partials has no guard, since their copies would be much larger than their tiles.
- The simulator's links have strict priorities and cost no processor time. Whether real gateways gain as much has to be seen at full size.
