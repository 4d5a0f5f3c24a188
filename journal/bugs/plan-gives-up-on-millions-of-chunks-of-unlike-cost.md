# The plan gave up on millions of chunks of unlike cost

**Seen.** For four million chunks, some of cost 0 and many of cost 250, the forecast was the search's horizon of three years.

**Cause.** The linear program counts a site's work in its cheapest chunks, and capped every limit at 1e10 for the solver's sake.
One costly chunk counted as 64,000 cheap ones, so no deadline was enough.

**Fix.** A limit's cap grows with the largest weight in its row. `millions_of_chunks_of_unlike_cost_are_all_planned` checks the
forecast and the shares, up to the most chunks that a job may have.
