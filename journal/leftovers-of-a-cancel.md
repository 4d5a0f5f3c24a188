# The leftovers of a cancel

A halt may drop what ranks have written, since a restart writes it again. A cancel has no restart. Yet a cancelled job whose site stayed away was halted like any other, and lost that site's files.
It lost all files if that site had the folder's log, and all since the checkpoint if it had one. An earlier page argued that the first could not be helped, because a site that is cut off cannot know of the cancel and must free its nodes.
That was wrong: nothing can be restarted on those nodes until the site hears a scheduler, and then it knows.

| option | verdict |
| --- | --- |
| Wait for the site, however long it takes | The result would be exact, even for a file that several sites wrote. But the cancel hangs, the other sites' slots stay taken, the streams between sites must outlast any outage, and a site that never returns still costs the others' files. |
| A site that is cut off copies its files to its gateway's disk, for the client to fetch | It needs no change to the log. But every long partition would copy everything, the disk may lack room, and nothing says when to delete it. |
| Merge a late site's bytes into the delivered files | A second delivery would have to rewrite files that the user may have changed since. |
| **Each site can save its own files alone, whenever it is in reach** | Chosen. The others were rejected by reasoning, and not built. |

Four parts make it.

- A site that loses the scheduler stops its ranks and holds their files.
- The log notes which sites owe leftovers, and takes them even after the job has ended.
- Such a site becomes its own sequencer. Laying its unconfirmed writes over its mirror would have been less code, but a node that is stopping may still wait for an answer, as one does that returns a copy of the folder.
- The delivery only adds. Two sites' mirrors may have stopped at different points of the log, so no site's word about a removal or a move is acted on.

A node and its gateway now count each other's silence in their own running time. When a whole site was frozen, each woke, found the other silent for too long, and dropped the files.

The joint save of the sites in reach stays, for it keeps their removals and moves, and makes whole the files that they share.

**What it costs.** The nodes of a site that is cut off stay with their stopped job until it is back. Each ticket to another site's sequencer is kept until it is confirmed.

**What is left.** The files are on the nodes' disks, and their names in the gateway's memory, so the death of either loses them. A file that sites wrote together comes in parts.
