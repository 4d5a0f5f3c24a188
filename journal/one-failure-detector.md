# One failure detector

**The problem.** A store host that fell silent during a save held it up for 62 and 67 s, where the save took 4 to 5 s. The gateways had routed around the host within a second.
But [only a death failed streams](noticing-a-lost-neighbour.md), so an upload waited out its own limit of 60 s, and the replica its own 15 s.

| option | |
| --- | --- |
| Shorten the limit of 60 s | A stream rightly waits that long behind others on a full link. The limit cannot tell that from silence. |
| Each caller watches the fabric's list of members in reach | Over a hundred waits, each of which could forget to. |
| Fail streams at the first suspicion | At high load single links were wrongly suspected 7 and 17 times a minute, and an upload does not resume. |
| **Fail them once the peer has stayed out of reach** | Chosen: `streams/losses.rs`. |

There are two kinds of absence, which the adverts tell apart. If a gateway of the peer's site is in reach, the host itself is silent, and another host there can take over: it gets 2 s.
If none is, a link or a gateway has failed, which says nothing of the host, and every transfer of the site is at stake: it gets 10 s. Time in which the watcher did not run is not counted.

A store host's session is a dialled connection, and outlasts its site's gateways on purpose. So it ends on the first kind alone.

MPI's streams are exempt, at both ends, since a broken one restarts the job and `--outage-limit` promises to wait.

**The long limits stay.** They now end only what the fabric cannot see: a peer that answers heartbeats while its disk hangs, or a stream that starves behind others.
