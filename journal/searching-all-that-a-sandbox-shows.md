# Searching all that a sandbox shows

A node hides the keys that lie in the folders that it lists. It looked at 2,000 entries of each, since every job's start waited for that, and a kernel read a key behind 2,100 shots.

| option | against |
| --- | --- |
| A higher bound | the same hole, further down |
| Search all at each job's start | every node lists a whole survey for each job |
| Hide what has not been searched | most of a sound export would seem empty |
| Judge each `open` in the tracer | a program can change the path after it was judged, and untraced programs would be free |
| **Search all once, and then only the folders that have changed** | a large shared disk delays a node's start |

Only the last was built, and none was timed. A name cannot come into a folder without changing that folder's stamp, so a later search costs one `stat` for each folder, whatever its files.

- A job's start looks at every folder. At first it looked only at the uppermost 2,000, and a new job read a deeper one that had just been closed. For running programs the search is repeated in the background, for a hundredth of the time.
- A folder that cannot be listed for an error, or whose path is too long for a mount, is hidden. So is one with thousands of keys, with which a job could otherwise use up every sandbox's mounts.
- A new key retires long-lived and warm kernels, but stops no running one: any job can make a `.ssh` in a `writable` folder. For the same reason rules that lie only in such a folder close nothing.
- An operator whose disk is too large names it in `unsearched`.

A key that is put into a shown folder while a program runs is open to that program. Mounts can cover only what exists.
