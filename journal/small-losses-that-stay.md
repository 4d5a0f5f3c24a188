# Small losses that stay

These lines of the known issues were looked at together with several that were mended. Only the first was built. The rest is reasoning from the code.

## `up` succeeds on a gateway that is then refused

A gateway that has started alone answers a newcomer with its doubt and the remedy, and the newcomer takes that for silence. Commit 8dbfee31 made the join fail with that answer, unless another gateway had taken the news.
That broke `a_log_that_was_founded_by_a_site_rebuilt_while_cut_off_is_dropped_when_it_joins_again`, and rightly: a site that is rebuilt while only one other is up joins, is refused for a while, and is believed when a second comes back. The commit was dropped.
What is left to do is to print the answer and go on.

## Scratch is dropped at a good end

| the only copy is of a file that | option | why not |
| --- | --- | --- |
| a rank has overwritten | Keep scratch if any file has changed | [A second run rewrites its outputs](scratch-of-ranks-in-place.md). |
| | Keep the files in scratch that are as long as an overwritten one was | It misses a packed copy, and brings back every output that a second run builds in scratch. |
| came late, and that another node has removed | Tell all nodes of each node's removals | That is exact, and the way that looks best. It needs a new message, through the gateways. |

## A kernel's copy of a broadcast file comes home private

A node holds the file with the mode 700, and `cp` passes that on. With 755, the copy of a file that the user keeps private would come home open to all. The right mode is the user's own, which would have to travel with the job.

## A sum of traces that overflows gets no warning

A result's stripes arrive in any order, and only a walk from its start tells samples from headers. To read it again would undo [what was saved on each fetch](what-a-node-and-a-fetch-spend.md). The replica that joins samples and headers sees every sum, but has no field in which to report one.

## A checkpoint that is a folder can be kept in part

A change within the clock's tick after the rename has the date of one just before it. To refuse both would refuse most sound checkpoints, whose last file is written in that tick.
