# The first version

Commit 2729474 is the first that ran a night from end to end, with all six sites working and every bit
right. Later versions are measured against it. It had to take under 2.1 times the floor.

On `night` at `--shrink 20 --thin 10`, alone on an idle 32-core machine, it took 70.90, 70.98 and 71.13 s
against a floor of 66.62 s: a median of **1.065**. Run alternately with it, a master-worker program under
the stock Open MPI took 2.498, and 3c0605a took 1.053.

It is no plain baseline: it already had the flow plan, relays and multipath streams. What it lacked shows
elsewhere than in that ratio:

| night | 2729474 | 3c0605a |
| --- | --- | --- |
| the last site begins to compute | 9.0–10.2 s | 3.5–3.6 s |
| wide-area bytes over the survey | 1.45–1.46 | 1.30–1.31 |
| the source's gateway, cores | 0.94–0.95 | 0.77–0.81 |

On harder nights the gap is wider. Medians of three, with three labs at once:

| | link-drop | uplinks | wide-aperture | leader-death | bad-night | dense |
| --- | --- | --- | --- | --- | --- | --- |
| 2729474 | 1.154 | 1.094 | 1.159 | 1.117 | 1.416 | 1.275 |
| 5ca16a9 | 1.090 | 1.064 | 1.124 | 1.074 | 1.184 | 1.177 |

```sh
scripts/compare -c 2729474 -c HEAD "workloads/night.toml --shrink 20 --thin 10"
```

Later runs are in [Earlier measurements](earlier-measurements.md). For what simpler ways of sharing
cost, see [Shares, three ways](shares-three-ways.md).
