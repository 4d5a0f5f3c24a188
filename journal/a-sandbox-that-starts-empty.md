# A sandbox that starts empty

## The problem

The sandbox showed the whole host and hid a short list. With a shared home, set up as the guide said, a kernel read the
authority's key and every site's secret. It also read `~/.git-credentials`, and reached services on localhost. Without user
namespaces it reached MUNGE's socket, and so could run anything through `sbatch`. No list of what to hide can be complete.

## Files

The root is now an empty file system in memory, and one list of rules (`View`) says what is put on it. The mounts, Landlock's rules and
the node's own reads for a rank are all made from that list. A root that a user sends is the same code with the system's folders left out.

- **`/etc` is shown**, less what other accounts could not read. A list of the files that programs need there has no end
  (`alternatives`, `openmpi`, `libibverbs.d`, `R`, `java`).
- **The node's `PATH` counts as the site's list**, since that is what `module load` changes. A `bin` brings its siblings (`lib`, `share`), and
  not its parent: `~/.cargo` holds a token beside its `bin`, and `~/gridspan/bin` lies beside the keys.
- A user can never open a path of the host's. Their own software travels with the job.

A new sandbox now costs more: some forty mounts, and a network namespace. That fell on every chunk of a kernel that leaves files, which got a new
sandbox each time: 6 to 10 ms more on a loaded machine. So such files are now moved away, and the sandbox is used again.

## The network

| option | for | against |
| --- | --- | --- |
| a network namespace | nothing to get wrong; each kernel has its own ports | ranks need the host's interfaces, and an ordinary account cannot make a veth pair |
| Landlock's network rules | no broker | they know ports and not addresses, so a rank could reach any job's ranks; Linux 6.7 |
| a static seccomp filter | simple | it cannot see an address, so it is all sockets or none: no MPI, no `multiprocessing` |
| seccomp with a broker in the node | sees addresses; Linux 5.9; data is untouched | 500 lines; a round trip for each `connect` |

Kernels get a namespace where they can, and everything else gets the broker. The broker carries the call out itself, on a copy of the
program's descriptor. Letting the call proceed after a check would be a race: another thread can change the address, or the descriptor.

How does a rank's node know its job's ports on other hosts? Asking the other node at each `connect` would take about 1.5 million queries at
3,000 ranks. A block of ports for each job needs agreement among a host's nodes. Instead, ports travel with the fence that MPI uses to publish
them anyway. The broker keeps a published socket open until the sandbox ends. Otherwise a job could announce the ports that the next job
will take (Open MPI takes the lowest free one), close them, and wait.

The first version had a hole. A program could make a network namespace of its own, listen there on the port of a host's service, and so have the broker take
that address for its own. The broker now asks which namespace a listener is in.

Two more surprises. Every MPI makes a UDP socket just to list interfaces, and a filter cannot see where `sendmsg` sends, so programs get a UDP socket
that has been shut down for writing. And a rank's claim to listen on a port was believed, which let a rank at another site tunnel to any
service on that host; the claim is now checked against the broker's record.
