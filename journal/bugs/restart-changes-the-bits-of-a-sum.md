# A restart changes the bits of a sum

**Found by** the outside test of the known issues.

**Seen.** The same job gave other bits from `MPI_Allreduce` of floats when a site was lost on the way, with exit 0.

**Cause.** The order of a reduction followed which ranks shared a site at that moment.

**Fix.** It follows which ranks shared a site at the job's first start, which the log already holds. A site that has parts of those groups sends a value for each part.
Scans of floats have an order of the same kind, which no longer depends on a rank's place within its site.

The other way was to make `--reproducible` the default. That would have cost every job that meets no fault: several values from each site in place of one,
and under `--map-by round-robin` one for each rank. So two submissions that are placed differently, as when a site is away or busy as one starts, still need `--reproducible` to agree.

**Test.** `a_restart_at_other_sites_changes_no_bit_of_a_sum_or_a_scan_in_any_form`, `ranks_that_have_moved_are_combined_by_the_sites_that_they_first_had` and `a_scan_by_trees_gives_the_same_prefixes_wherever_its_ranks_are`.

**Cost.** A job that is not moved sends the same bytes between sites as before, and its reductions have the same bits. Its scans of floats may have other bits than under earlier builds, and pass up to log n values to a rank within a site in place of one.
After a restart that moves ranks, a site sends as many values as under `--reproducible`, or about so: up to 2 log n for each part of a group in site order, and up to one for each rank under round-robin. These are counts; no time was measured.
Integers cost nothing more. Launches and fences have a new field. An incarnation with any gateway or node of an earlier build uses the old order throughout.
