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
