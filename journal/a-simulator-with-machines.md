# A simulator with machines

**The problem.** The simulator gave `inversion` 1.10 floors, and [separate machines](the-second-table-at-full-size.md) gave 2.5 to 3.8. Inside a site it charged only the sender of a transfer, at 10 Gb/s for each process.
Cutting a box, taking in an output, a cropped model's tiles, checking a partial and the seal were free, and a node could add any number of partials at once.

## What is charged now

Each machine has a cable each way, some cores and a disk, and each of those serves its work in turn (`testing/simulator/src/hardware.rs`).

| work | charged to |
| --- | --- |
| a chunk or a partial between two processes | both cables, a core at each end, and a connection at each end. Within one machine, only the cores |
| a cropped model | the tiles that the host lacks, in and out, and a pass over the box |
| an output; a combine | a pass over the output; one over all parts |
| a partial at a replica | a pass to check it |
| tiles and results | the host's disk, and a pass at the seal to check each tile |
| a gateway | its interface is at most what its cores carry, at 9 core-seconds a GB on the machines of the tables |

The default is the brief's hardware: each node has a machine with 10 Gb/s. The tables' machines were nothing like that, so options describe them. **They were derived from the tables' counters, and not from the times that they should predict:**

- 70 to 85 nodes shared four cores at five of the six sites. Kernels, tunnels and stolen time took about half, which leaves `--cores 2`.
- The nodes' daemons took 45 cores for 125 s, or 0.14 core-seconds a chunk. The model's passes over a chunk's box and output take 0.058, which gives `--core-speed 0.4`.
- The cables carried 1 to 3 Gb/s: `--cable-mbit 2000`. `--stolen` is the tables' figure. It counts some of the loss twice, and makes machines uneven.

## Simulated against real

Seed 0 on separate machines, and seed 1 in the lab. Real figures are from the pages that are linked.

| | real | simulated before | now |
| --- | ---: | ---: | ---: |
| [`inversion`, d1f5067b](the-second-table-at-full-size.md), 12% stolen: floors | 2.62, 2.48, 2.46 | 1.10 | 2.03, 2.05 |
| the same, from the median first chunk to the median last | 95, 78, 88 s | | 97 s, to the very last |
| GB of partials between nodes | 624 to 647 | not counted | 600 to 603 |
| GB of partials that left the sites | 6.0 to 6.9 | | 2.4 to 3.5 |
| `inversion`, bc192d94, 19% stolen: floors | 2.81, 3.78 | 1.10 | 2.20, 2.22 |
| `offsets`, 089e1c8a; bc192d94: floors | 1.32; 1.94 | 1.12 | 1.16 |
| its GB of partials from nodes; written by replicas; its save | 569; 76 and 94; 12 and 13 s | | 567; 74; 8.3 s |
| `offsets --shrink 5 --thin 10` in the lab | 1.17 to 1.19 | | 1.16 |
| [the light `inversion`](tiles-down-trees.md) in the lab, second step | 1.32 to 1.48 | 1.16 | 1.16 |

**The simulator now shows what binds `inversion`: the cores of the nodes' machines.** With the brief's hardware the same job takes 1.11 floors. With 85 nodes a machine it takes 1.88 before any time is stolen, and 2.37 if the cores are a quarter slower.
The real hosts' mean load of 50% would hide this, since 28 of the 60 machines were bergen's and had few nodes each. My first guess had been the cables, which the partials fill to about three quarters.

## Where they differ by over 10%, and why

- **`inversion`, by 17 to 42%.** Real kernels started after 6 to 21 s, and simulated ones after 1 to 3. Reading and hashing the model, starting sandboxes and the first measuring of the links are not modelled.
  In two real steps a few chunks also came 20 s late, for a cause that was never traced.
- **Its saves of 33 to 70 s do not show.** Simulated ones take 1 to 7 s. They follow the partials that leave the sites, which were three times as many in those runs. Slower cores move the simulator that way: `--core-speed 0.3 --stolen 0.2` gives 2.85 and 3.12 floors, with 4.7 and 5.9 GB.
  There the sums break up because the plan swings and shreds the shares, early enough for the pieces to cross in time. In the real runs luanda's links were full of partials from the last chunks on, after only eight moves.
  Slowing some of luanda's nodes late in the step does show such a save, and [led to its likely cause](copies-of-stragglers-leave-pieces.md).
- **`offsets`, by 12 and 40%.** Its bytes agree. On those machines plain TCP got four fifths of bergen's nominal links, and the simulated links are nominal, while this job keeps them 90% full. That fits 1.32. The 1.94 is not explained.
- **The light `inversion`, by 12 to 22%,** which is 1.6 to 3.2 s of a step of 12. All 300 nodes of the lab share 32 cores, and a job's start costs more than is modelled.

The wide area's fluid and the queues inside a site do not take a gateway's cable from each other. The other workloads' lab settings were not compared.

## What it changed

On the brief's hardware the recorded nights with sliding windows moved by 0.01 at most, but for those of few shots. `batches` moved by up to 0.30 either way, `few-shots` by 0.14 and `racetrack` by 0.07.
The simulator now also counts what replicas write. **For the night that is 116 GB, and not the 73 that had been derived:** their own combines had been left out.
