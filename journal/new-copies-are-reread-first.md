# New copies are reread first

**The problem.** Three of 25,975 seeds failed because a replica's rotted copy was not repaired in 120 s: 809300889, 809301135 and 810301115. [The guess](checks-of-0.7.md) was that the checker's limit was wrong.

**The repair was never slow.** It took 0.3 s in the two seeds in which a restart brought it about. The scrub had not found the damage: it rests for 34 s after each copy of 64 MiB, and begins with the one that it has not read for longest.
So the newest of six copies was first read after over two minutes, on a disk that was idle meanwhile.

| option | why, or why not |
| --- | --- |
| A limit that grows with the results | It changes no replica |
| Scrub everything eight times as fast | Every store of over half a gigabyte would read 500 TB a year, for results that nobody has touched in months |
| Read each copy once, 30 s after it is written | A copy that rots just after that waits as long as before |
| Read each copy at doubling intervals | The wait grows with its age, and passes two minutes when the copy is a few minutes old |
| **A second rate, for copies under ten minutes old** | Chosen. They are reread every 30 s, at 16 MB/s at most. The round goes first and is unchanged |

Only the last was built. The three seeds pass with it, and so did 2,000 new ones with large results, half of them of the kind that had failed.

**The price.** A replica that keeps getting results reads up to 18 MB/s, where it read 2. A copy of over 480 MB is left to the round, since one reading of it would take the disk from the next save.
So large results, the pieces on store hosts, and anything older than ten minutes are found no sooner than they were. A read that meets damage still has it repaired at once.
