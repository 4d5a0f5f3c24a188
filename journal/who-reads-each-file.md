# Who reads each file

**The problem.** [At full size](the-third-table-at-full-size.md) `quick` took 1.5 floors. Its survey was 4,480 files on the own disks of 28 hosts, and the slots of that site idled half of the time.
A gateway that did not see a file asked all of its site's hosts for it. Four things made that slow, and they multiplied:

1. One lock served all searches, and was held for up to 100 ms after the first answer.
2. Each search drew a node of each host afresh. With many nodes to a host, it seldom had a connection to that node.
3. A refusal ended its connection, and 27 of 28 answers were refusals. So a file cost about 28 TLS handshakes.
4. Every gateway of the site did all this for itself.

The confirmation of a cached chunk takes the same path, so this is probably also why a second `stage` kept the leader at 90% of a core.

## Options

| option | outcome |
| --- | --- |
| Put each file's hosts in the manifest | Not built. A manifest's bytes are hashed and stored, and nodes' addresses do not last |
| Ask each host for a whole folder at the first miss | Not built. It does nothing for a folder a shot, and lists a shared folder once for each host |
| **The gateway that expands a glob remembers who found each file, and tells its site's other gateways** | Built |
| **Make the search cheap,** for a gateway that has started since, and after a reader has failed | Built: four searches at once, the same node of each host until a search finds nothing, and a refusal keeps its connection |

A host that was spared its search, since another had listed the same storage, is remembered as a reader too. Otherwise one host would serve a file system that all mount.
It may lack a file that lies behind a link, so it never takes the place of the last host that has been seen to have the file. Its "not here" would fail the job as if the file had been removed.

A gateway remembers 450,000 files by a hash of path and stamp, where it kept 100,000 paths.

The leader still asks the reader for an empty range before it sends a node there. That is one round trip a chunk on an open connection, and keeps slots from waiting for a frozen host.
The chunk's bytes go from that host straight to the node, as before.

## Measured

`scripts/scattered-files` has those 4,480 files on 28 hosts with three nodes each, and two tiny chunks a file.

| on a busy machine, one run each | |
| --- | --- |
| before, a release build | 6,345 of 8,960 chunks when it was stopped after about 200 s. The machine's load rose from 40 to over 400 meanwhile |
| after, a lightly optimised build | done after 36 s, with 15 core-seconds of the two gateways |
