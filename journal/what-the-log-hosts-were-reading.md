# What the log hosts were reading

## The problem

On separate machines the replicas wrote 159 GB to save the night's 2 GB. In the league the log hosts took in 291 GB for a result of 0.4 GB,
their store hosts sent 299, and one log host grew to 4.4 GB. Store hosts exist so that no bulk passes through a log host.

## The causes

**Tiles were made again whenever a replica was idle.** These partials are narrow, so each reducer copies them all and makes every tile alone.
`review_alone` made each stale tile at once, even one that was expected to change, because "making costs no link anything".
Each new partial, and each combine, renames all the tiles under it. Counting in the simulator gave 139 GB of tiles for the night, beside 52 GB of partials.

**It does cost a link.** A result of 0.4 GB is under the size from which results are spread, so its tiles begin on the log host, and stay there.
Its partials pass that size later, and then go to the store hosts. So for each making the log host read the tile's partials from them, and 512 KiB ahead.
This step comes from reading `Placement::place_tile`, and the league was not run again. The simulated league reads 1,000 GB for tiles, from 131 GB of partials, which is the right kind of excess.

**A preview kept what it had read ahead of every partial.** `gridspan report` of a job with no result opens all partials, on one log host. Each kept up to eight windows of 512 KiB until the end.
With 0.6 in a lab, a report of a cancelled job with about 57 partials on each replica took its log host from 52 to 240 MB, which is 3.3 MB a partial.
The league's job was reported on after it was given up, and only one log host grew. 1,300 partials would explain 4.4 GB, but how many it had is not known.

## Options for the tiles

Simulated, one seed. Each cell has the GB written to tiles by all replicas, the GB read for them, and the seconds from the last chunk to saved.
`night` and `quick` have `--thin 10`, and `league` has `--shrink 20 --thin 50`. No ratio moved by more than 0.002.

| a stale tile is made | `night` | `quick` | `league` |
| --- | --- | --- | --- |
| at once, as before | 139; 253; 0.58 | 57; 105; 0.65 | 309; 1,001; 0.56 |
| a. unless it is expected to change | 37; 70; 0.58 | 21; 37; 0.65 | 44; 113; 0.61 |
| b. when the missing chunks are a quarter of what they were at its last making | 23; 38; 0.67 | 21; 35; 0.73 | 51; 139; 0.76 |
| the same with a sixteenth | 19; 34; 1.13 | 17; 29; 1.09 | 34; 95; 0.93 |
| **both a and b** | **21; 39; 0.74** | **17; 31; 0.74** | **35; 93; 0.61** |

Rule a rests on a guess that chunks write near their neighbours, which shuffled boxes break. Rule b bounds the makings by the logarithm of the chunks, whatever the guess. So both hold.

**The cost** is up to 0.16 s more at the end. On the shrunk nights `bad-night` went from 1.141 to 1.145, and the second run of `remigration` from 1.184 to 1.194.
The simulator does not charge other work for a disk that is busy with tiles, so it shows this cost and none of the gain.

## The read-ahead

All of a host's open partials now share 128 windows, or 64 MiB. A plain least-recently-used list would fetch each window eight times once there were more readers than windows,
so a reader that finds all windows in use reads only its block. The same report, which this time found about 34 partials, took its log host from 85 to 167 MB. That is one run, and a unit test holds the bound.

## What is left

The night's replicas still write about 73 GB: 52 of partials, since four reducers copy them all, and 21 of tiles. A small result's tiles still lie on the log host while its partials are on store hosts.
Previews still pass through the log host, which read 5.1 GB for 2 GB of partials. Only giving each tile a home ends these.
