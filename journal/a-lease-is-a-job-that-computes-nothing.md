# A lease is a job that computes nothing

**The problem.** A loop's next step should find its slots free and its kernels warm, and a caller who can ask again needs no saved result.

| a lease as | against |
| --- | --- |
| A new kind of entry in the catalog | It would need its own listing, cancelling, limits and permissions. |
| A matter between the client and each site | An operator could not see or end it. |
| A job that computes nothing | It shows among the jobs. **Chosen.** |

Each site says how many slots are within the user's fair share, and keeps those free of others' chunks. The holder renews each second, and the lease ends 15 s after the last renewal.
Renewals are not in the log, so a new scheduler gives every holder the full time again.

**An unsaved step** goes from the client to the leaders of the lease's sites, with a part of the tree for each, in proportion to its slots. The client combines their partials by the same tree, so the bits are those of a saved job.
Nobody on that path judges a failure. At any trouble the client submits the step as an ordinary job, and removes that afterwards, so there is one copy of the rules for retries and blame.
Steps that need the scheduler, such as those that verify, crop or read another job's result, take that way from the start.

**Missing.** Only Python has leases. A step's shares are fixed, so a slow site holds it up. The simulator covers the kept slots but not unsaved steps, which have lab tests only.
The times are in [Performance](../docs/results/performance.md).
