# An honest limit

## The problem

The floor charges the survey's way over the links, and little else. `--gateways 2` took three quarters of each league site's cables away while the floor stayed, so a run that was bound by its gateways looked 1.5 floors slow.
A result that must cross a thin link cost nothing but one output, and `batches` had a floor of 5 s although one of its chunks takes 10.

## The options

| option | verdict |
| --- | --- |
| Add the result and the cables to the floor's own program, which follows the night from moment to moment | Not built. That program takes minutes for the league, and it would grow by three flows and be solved for ten majorities. It would also move every ratio that has been recorded |
| Charge the result once for each replica | Wrong: a relay can copy, so one byte on a link serves all the replicas beyond it. The flows to the replicas share one load, which is their greatest |
| Charge a site its shots' share of the map, from the density of sail lines | Not safe when thinning leaves gaps between boxes |
| **A second program of totals, with ground that chunks own; the limit is the greater of the two** | Chosen |

A chunk owns `1/n` of each place that `n` boxes hold. The sum over any set of chunks is at most the ground that the set touches, whatever the geometry and the schedule. So every cut of the network must carry what the chunks behind it own, and a flow of that size exists.

## What it gave

Seconds, for the first run at each workload's own settings.

| workload | floor | limit |
| --- | --- | --- |
| `night` | 1,332.4 | 1,333.2 |
| `quick` | 487.8 | 490.2 |
| `offsets` | 213.3 | 213.4 |
| `inversion`, `racetrack`, `league`, `league-gathers` | 50.0, 129.4, 2,506, 2,506 | the same |
| `dense` | 1,375.4 | 1,381.4 |
| `seabed` | 1,333.9 | 1,337.5 |
| `link-drop` | 1,469.8 | 1,478.3 |
| `batches` | 5.3 | 10.5 |

**I expected `offsets` and `racetrack` to rise by several per cent, and they do not.** Results travel against the survey, on directions that are idle, and the sites at the bottleneck hold replicas themselves.
So the gap between these nights and their floors is not excused by their results. The limit matters where gateways or replicas' cables are thin, and for short steps.

It takes 0.1 to 1 s to find, and about 20 s for the league in a lightly optimised build.

## What it still leaves out

A site that computes anything needs a whole box of the model and sends a whole output. That fixed cost is not linear, so only its time is charged, and not its bytes on shared links.
That is one reason why `dense` has a limit of 1,381 s, where a time-expanded program with whole chunks takes 1,450.
