# A handshake for each hash

**The problem.** In a later step of `inversion` the first chunks started after 4.9 / 8.3 / 8.7 s (half, 90%, the last host), and a profile showed the nodes idle until then.
bergen's log said that its model of 0.4 GB **took 11 to 14 s to read.** In the first step, of which fewer chunks were cached, it took 7.

**The cause.** A fifth of the samples of bergen's leader in those seconds were in P-256 and X25519, and it had opened 92,000 connections in four steps.
Each site has every cached chunk confirmed by its holder, in the survey's order. So hundreds of questions went to one host at once, each on a connection of its own, and then to the next host.
A gateway kept 128 idle connections, the latest. The burst for each host pushed out those of the last, and also those to the host with the model, whose blocks of 64 KiB then paid for handshakes too.

| option | |
| --- | --- |
| Keep more connections | 28 hosts with bursts of 128 would need 3,600. |
| Confirm a file's chunks in one question | Fewer questions, but a new message, and the bursts stay for small files. Not built. |
| **Eight questions to a host at a time, and 512 idle connections** | Chosen. A host hashes three ranges at once, so more only wait there. |

A question that has waited a second goes out of turn. Otherwise eight reads of a hung mount would stop the host's sound ones.

| `inversion` at full size, later steps, on the same machines | before | after |
| --- | --- | --- |
| connections that bergen's leader opened, for each step | about 23,000 | about 5,700 |
| the model is read in | 11 to 16 s | 10 s |
| a step takes | 84 to 93 s | 87 and 93 s |

**So the handshakes were real, and were not the cause.** The rest was round trips. Under load one took 15 to 25 ms inside the site, a block of 64 KiB costs three, and a gateway read 2 MB ahead and then waited for the slowest block.

## Larger blocks for long rows

A block is read whole for each tile that has a row in it, which is why blocks are small. But a tile of a long, thin array is one row. So a block now holds four rows, up to 256 KiB, if the array still has 1,024 blocks, and 16 MiB may be under way.
Blocks of 1 MiB were not tried: each would be read back a dozen times.

On other machines, with both changes, **the model was read in 3.0 to 3.2 s, where the old build took 5.6 to 14.7,** and half of the hosts began after 2.8 to 3.7 s, not 3.9 to 5.2.
A small array with short rows is read as before. To send several blocks in one request would mend that too.
