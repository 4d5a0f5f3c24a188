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
