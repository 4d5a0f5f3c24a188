# A node set paid many times for its first chunk

**Found by** `narrow_chunks_do_not_starve…`, which failed once on an overloaded machine. It left no log, and the cause was found by reading.

**Seen** A job under `--nodes` got no nodes for 65 s.

**Cause** A site books what a job has beyond its share as a mean over three chunk times, taking 5 s for a chunk until one has ended.
So a first chunk of T seconds was booked over 15 s and repaid over 3T, which takes T²/5 seconds: 65 s for a chunk of 18 s.

**Fix** The excess is scaled down when the horizon more than doubles. Scaling it at every growth leaked, and gave two jobs on one slot 0.63 and 0.36 in place of two to one.

**Test** `a_node_set_pays_only_once_for_a_long_first_chunk` in the simulator's `slots/node_sets.rs`.

**Cost** None known.
