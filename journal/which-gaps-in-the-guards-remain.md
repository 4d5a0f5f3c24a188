# Which gaps in the guards remain

A hole is serious if it lets an ordinary user reach another's data or a key, or lets a survey go where its rules forbid.
These are the security design's limits, judged by that. All were judged by reading, and none was tried again.

## Not serious

| gap | why not |
| --- | --- |
| A key's copy under another name, or a saved invitation, is given to jobs | Its holder must first put it into an export or a listed folder, open to the nodes' account. By contents, Gridspan's keys look like any other in PEM, and an archive would hide them. |
| A cut-off site, or an old disk, serves a revoked member until it hears. An expired certificate keeps its connections | The member keeps only the rights that it had, for that time. To refuse instead would stop a cut-off site's own users. |
| A dismissed gateway's key works for one certificate's lifetime | It takes a gateway's key, and `revoke` ends it at once. |
| Two gateways that cannot hear each other may each honour one invitation | It takes the invitation, which its thief could as well use first. Once they have met, a new name stays with the earlier holder. |
| Programs can listen, use RDMA, and on old systems send local datagrams | None opens a file or another job's port. A fabric without partition keys, or a Linux without `tcp_diag`, lets jobs that cooperate or share a port by `SO_REUSEPORT` reach each other, as it does under a batch system with one account. |
| Without user namespaces, a program sees other processes' arguments and can disturb them | Such a host runs one user's programs at a time, and Landlock keeps files and memory closed. |
| A job can use other GPUs, cores or memory than its own | It takes time from others, and no data. |
| A stranger can keep a gateway busy | It gets no data. A firewall before the port ends it. |
| Gateways are trusted, streams are in the clear at a relaying one, and disks are not encrypted | It takes a gateway's or a host's operator. `sites` and `relay = false` keep a survey from honest ones. |

## Serious, and not mended

| gap | why no fix was found |
| --- | --- |
| Under `--in-place`, a colleague's folder that is open to the nodes can be reached by renaming it during the search, or by moving it in later | Ranks have the nodes' rights in a tree that the user can change at any time. A second search moves the race, and refusing a tree that changes would refuse every folder in which another job writes. It needs ranks under their user's account, which needs root. |
| `--in-place` withholds nothing that the nodes' account owns, and reads no NFSv4 access lists | What a colleague's ranks wrote has the same owner as what the user's own last job wrote, which she must be able to read. |
| A gateway that has lost its records, and whose clock is set back, can give a name to a newcomer who then seems the first | The records are the same as if the newcomer had really been first and the other's gateway had forgotten her. Only the log knows who came first, and membership works without the log. To void both would let any restored gateway shut out a rightful user. |
