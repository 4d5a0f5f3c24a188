# Checking a paced night, and timing the peer fairly

**The kernel.** A full night is 100,000 chunks with 5 million cells each, and its check must not need the
400 GB. So the data is a counter-based stream, a chunk is reduced to one hash, and a cell is a 32-bit
mix of that hash and the cell's number. The reference then walks the tree for 4,096 cells at a time, in
cache. A tenth of the full size took 17 core-seconds; generating 4 GB took 2.1, nearly all of it the
page cache's. A kernel's start, with a 200 kB chunk and a 2 MB window, took 2.7 ms through a shell.

- Each chunk hashes only its own stretch of the model. Together they cover every byte of it, but a
  node with one bad byte in its copy would most likely go unnoticed. Reading all 2 GB for each chunk
  would be 200 TB a night.
- A missing value is -0.0, which changes no bit of any sum, so partly covered blocks need no masks.
- Sleeping in short slices would notice a pause, but 3,000 kernels would wake all the time. With a
  handler for SIGCONT, Linux ends a stopped sleep with the time that was left when it stopped.
- The kernels' own records found a bug at once: the final status credited 118 of 120 chunks, because the
  job ended between two reports. A site now reports as soon as it runs dry.

**The peer.** Our first MPI program (ab543dc) put rank 0 and the master in the same communicator as the
60 workers. It took 2.91 and 2.85 times the floor (`night`, shrink 40, thin 50, one host a site, shared
machine), where an earlier measurement of the same scheme had 2.1. The compute was over after 52 s of 97.
The two extra ranks had shifted Open MPI's trees against the sites: six copies of the model or the image
crossed the 50 Mb/s link from Halifax to Luanda, and four came back. With collectives over the workers alone it
took 1.91 (one run). We keep the faster one. It is luck that decides between them, so expect the peer's
time to jump with `--thin` and `--hosts`.

## Details, as of release 0.5

### What is emulated

```text
 login   replica0   host0 … host3   gateway0   gateway1        site i is 10.(i+1).0.0/16
   └─────────┴─────────┴──── 10 Gb/s ───┴──────────┴─ router ─ TUN ─▶ uplink ▶ link ▶ delay, loss ▶ uplink
```

- **A replica** has as many [store hosts](../docs/guide/large-jobs.md#fetch-a-large-result) as its site has gateways, `store0` and so on, or as `--stores` says.
- **A host** has its own network, hostname (`oslo-host0`), process table and disk folder. It sees its
  site's export and its own disk, and nothing else of the lab. The rest of the machine's files, `/tmp`
  and `/dev/shm` included, are common to all, and so are the cores and the clock.
- **A link** is a tail-drop queue of one round trip, or 50 ms if that is more. Only gateways have a
  route out of their site, and the emulator drops packets from or to any other host. TCP and UDP cross
  it in batches, as with a network card's offloads, but each packet is queued, delayed and lost by itself.
- **Daemons** lack the rights that would let them enlarge socket buffers or raise their priority, and
  are told no rate, round trip or speed. A kernel finds its node's speed in `GRIDSPAN_LAB_SPEED`.
- **The cores** are shared alike. From 32 nodes a core upwards they go first to gateways and replicas, as if those had
  machines of their own: each then has its own session, and the nodes run at the lowest priority.
- **A kill or a pause** hits a daemon and all that it has started, but not what `lab exec` started.
  A killed process's connections are reset by its host, and its unsynced writes survive: add a
  `partition` for a silent death, and use real machines for power loss.
- **A sick part** belongs to a whole host. A cable is shaped at both ends, and a starved daemon is stopped and resumed
  every 0.4 s. A disk or a mount is slowed by a library in the daemons, so the lab must be started with `--sick-disks`;
  `bench` adds that when it is needed.
- **A fraction of nodes** is the nearest whole number, and at least one, drawn at random.

`scripts/measure-lab workloads/halvard.toml` compares every link with its topology by ping and iperf3.
Under BBR a long link reads up to 4% low, because BBR itself idles every ten seconds.

### The benchmark

```sh
gridspan bench workloads/night.toml --shrink 20 --thin 10 [--seed N] [--json] [--logs DIR]
gridspan bench random:17 --shrink 20 --thin 10       # a generated topology and workload
gridspan bench workloads/night.toml --shrink 20 --thin 10 \
    --event '{ at_s = 20, do = "sick", what = "replica", site = "oslo", part = "disk", mbit = 0 }'
gridspan bench workloads/night.toml --shrink 40 --thin 50 --stock-mpi
```

It starts a lab, makes new incompressible data, runs an ordinary job through the ordinary client, and
checks every bit of the result. It exits with 0 only if the result is right and every event fired.
Unless `$GRIDSPAN_LAB` is set, the lab is in `/dev/shm` when there is room, and the report says so.

- **The makespan** runs from starting `gridspan submit` until `gridspan wait` returns. Fetching and
  checking come afterwards.
- **The kernel**, `gridspan-paced`, hashes its chunk and its own stretch of the model, writes a window
  that depends on that hash, and sleeps out the chunk's cost. It then adds a line to a file in its
  site's folder. The `reduce` and `save` events are fired from those lines, within milliseconds, and
  count as fired only if they took effect before `wait` returned.
- **The reference** is computed from the seed, by code that shares nothing with the runtime's
  combining. The floats are such that another order changes the bits.
- **Two figures show whether the machine kept up**: how late the emulator was with the mean packet
  (about 0.2 ms), and the kernels' time over their cost (about 1.00).
- **A workload with `runs`** is run so many times on one lab, with a new model each time. Later runs are judged
  against the warm floor, and so is a first run after `--stage`. The caches have room for the whole survey, unless
  `--cache-size 0.5` gives each site half of its share, or `--cache-mib` a quota. `--cache-on-nodes` moves them.
- **`--stock-mpi`** times [a plain master-worker program](../examples/master-worker/night.c) on the same
  links, opened. It needs `openmpi-bin`, `libopenmpi-dev` and `libxxhash-dev`, and memory for a model
  and an image on every rank. Its clock starts after `MPI_Init`, its result is saved on one disk, and
  it is checked to within rounding.

Three more commands take a workload and its sizes, and start a lab of their own. `bench queue` submits 20
jobs at once, and then small jobs behind a night. `bench soak` runs 30 nights with a fault in each, and
prints what the daemons hold after each; with `--fault 'link: blips'` it gives each night new data and
that fault at a random place and time, and prints its time over the floor. `bench idle` measures the daemons at rest, and restarts every
gateway at once. Each checks every result. Their figures are in [the journal](measurements-of-0.3-and-0.4.md#many-jobs-many-nights-and-3000-idle-nodes).

### On a real cluster

The steps also run alone. Give each the same workload, sizes and `--seed`, and keep `gridspan-lab` and
`gridspan-paced` beside `gridspan`.

```sh
W="workloads/night.toml --seed 1"
gridspan bench generate $W --dir /data/night --part 7/20    # on each of 20 machines; part 0 has the model
gridspan bench job $W --dir /data/night --output image.bin  # where the model is, as a user
gridspan bench check $W --result image.bin                  # anywhere; --part K/N splits it
```

The folder must be one that the site exports; `generate --site` writes another holder's share. To give
nodes their speeds, put `GRIDSPAN_LAB_SPEED=1.2` in the file that `gridspan node --kernel-env` names.
For a later run of a series give `generate`, `job` and `check` its `--run N`; `bench stage` stages the survey.
`job` fires no events. `gridspan bench floor` prints a workload's floor, and `gridspan bench write`
turns a random workload into files.
