# Placing ranks by speed

An unchanged MPI program gives each rank an equal share, so it runs at its slowest node's pace. An inversion's loop in mpi4py (156 sleeping shots, a model of 16 MB) took 14.7 s a step on 12 nodes with `halvard-mixed`'s speeds, where 6.6 s is ideal.
`mpirun` then advised the nearest sites, which were slow ones, and the step took 22.3 s.

## What is measured

Each rank already timed its MPI calls. The rest of its time, over the number of ranks on its slot, is how long its share takes there. The least time that any rank spent in MPI is communication, since the slowest rank waits for nobody.
The figures stay in the finished job's record, so the log has no new state, and a removed job is forgotten.

| option | why, or why not |
| --- | --- |
| The speeds that divisible jobs have measured | They are of another program. A site with GPUs is fast for one and not for the next. |
| The program's latest job | A job that leaves a slow site out would make the next one forget it, and try it again. Uneven remainders also skew a job of many ranks by a shot in nine. |
| **The latest job that measured the most sites** | Chosen. Jobs after the measuring one get the same placement, and so the same bits, for as long as the free slots are the same. |

Times count as speeds only if they are over a second, and if each site's ranks agree within a factor of two. A rank 0 that writes all the files would otherwise make its site seem slow.

## What is chosen

A site's slots get as many ranks as can end within a common time. The sets of sites grow from each site by distance, and communication is scaled by the set's longest round trip. Of the placements within 5% of the best, the one with the fewest ranks wins.

- **It is asked for,** by `-n auto` or `--map-by speed`. By default a rank has its own slot and the user's site comes first, as the guide promises. To change that would also change a sum's bits between two runs of one command.
- **The lab had to be made honest.** A program that sleeps for `GRIDSPAN_LAB_SPEED` shares a core for nothing, so eight ranks on every node would have seemed eight times as fast. That variable is now divided among a slot's ranks.
- **Advice** comes from the same prediction, needs a saving of a fifth, and names only sites that the job may use. A site that had no ranks is taken to be four times slower than the slowest.

A wrong guess: the old test of the advice expected a site without ranks to be named after 50 barriers over 4 ms. At a load of 300 the ranks were outside long calls for 18% of the time, and that is no ground for a site of unknown speed. The test now has ranks at the site that it expects, and a unit test has both sides of the rule.

## Figures

One run each on real processes, in the profile `fast`, **at a load of 250 on 32 cores.** The shots sleep, so their time holds. The collectives do not: at rest they took 1.8 s on six sites, and here 4.7 to 6.0 s.

| | ranks, sites | the slowest rank's shots | a step, under that load |
| --- | --- | --- | --- |
| `-n 12` | 12, 6 | 13.0 s | 17.7 to 19.2 s |
| `-n 12 --map-by speed` | 12, 4 | 10.9 s | 13.2 to 14.1 s |
| `-n auto` | 18, 4 | 7.5 s | 11.7 to 12.2 s |
| 12 shots, `-n 2 --map-by speed` | 2, 1 | 1.5 s | 1.7 s, where the user's own site took 5.1 s at rest |

So a step of 8.5 s needs the collectives on the four nearest sites to take under 1 s. **That has not been measured at rest.**

## What stands between this and 7.3 s

- **The number of shots is unknown.** 156 shots on 18 ranks are 9 for some and 8 for others, so the step computes for 7.5 s where the chosen slots could do it in 6.6 s.
- **Communication is scaled by distance alone.** A near site behind a thin link is not seen to cost more.
- **Speeds are a site's, and not a node's.** A site of mixed nodes goes by its slowest, or gives no ground at all.
- **Threaded ranks never share,** and slow nodes do not get more cores a rank.
- **A job on one site measures nothing,** so a two-rank job finds a fast site only after a job on several.
