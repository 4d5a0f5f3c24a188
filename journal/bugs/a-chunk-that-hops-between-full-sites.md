# A chunk that hops between full sites

**Seen.** With daemons paused at random, the upgrade's test waited 120 s for a job of two tiny chunks, behind a night whose chunks take 1 s.
`status` said that other jobs had the nodes. A loop of such jobs on a lab met it again at the 4th job and at the 73rd.

**Cause.** The debug logs showed the last chunk going round the three sites, with 0.1 to 1.2 s at each. A site that waits looks later to the plan for every moment that it has waited,
and the plan guesses that another job's slot comes free within one of *this* job's chunks, which took milliseconds. A chunk must stay for up to two of the night's, since the next of those is already queued on the node.
The rule that backs such moves off applied only to a site with idle slots, or to wide chunks.

**Fix.** It also applies to a move from one full site to another. A move to a site with a free slot is never held back.

In the simulator, the slowest of 20 such jobs took 19.0 of the night's chunks before, and 7.2 after. The mean fell only from 4.6 to 3.5.
So the wait is bounded, but far from the goal of two. To reach that, a report must say when the site's next slot comes free, whoever has it.

**Test.** `a_short_chunk_stays_at_a_full_site_until_it_gets_a_slot`.
