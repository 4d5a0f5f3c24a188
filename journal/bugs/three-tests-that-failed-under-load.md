# Three tests that failed under load

Only the browser's failure left a log. The other two causes were found by reading, and fit what was reported.

**A job under `--nodes` got no nodes for 65 s.** A site books what a job has beyond its share as a mean over three chunk times, taking 5 s for a chunk until one has ended.
So a first chunk of T seconds was booked over 15 s and repaid over 3T, which takes T²/5 seconds: 65 s for a chunk of 18 s.
The mend scales the excess down when the horizon more than doubles. Scaling it at every growth leaked, and gave two jobs on one slot 0.63 and 0.36 in place of two to one.
Its test is `a_node_set_pays_only_once_for_a_long_first_chunk`, in the simulator.

**A site's credit fell from 45 chunks to 42.** A chunk counts for the site that computed it last. To a new scheduler all of a site's first report was news, so a chunk that had run at two sites went to whichever reported later.
A first report now takes nothing from other sites. The test is in `scheduler/credits.rs`.

**The report did not show a chunk of 3 s.** The test was wrong: a site names its three slowest chunks, and three others there had been slower. It now demands that chunk, or three of 3 s or more at one site.
