# A non-blocking sum on a duplicate is not reproducible

**Found by** the outside test of MPI.

**Seen.** After `MPI_Init` and `MPI_Comm_dup`, `MPI_Iallreduce` under `--reproducible` was out of the combine order, and differed from `MPI_Allreduce`.

**Cause.** A duplicate takes its name from its parent's attribute, and the world had none until its first collective. A non-blocking call on a communicator with no name went to the vendor.

**Fix.** The world gets its attribute in `MPI_Init`.

**Test.** `a_restart_at_other_sites_changes_no_bit_of_a_sum_or_a_scan_in_any_form`, whose calls are all on such a duplicate.

**Cost.** None.
