# Settings named different releases of a solver

**Found by** an independent test of what kernels read.

**Seen.** One site ran `solver-2.0/bin/solver` and the other `solver-1.0/bin/solver`, with exit 0.

**Cause.** Settings are compared without the prefixes of their paths, and a solver that is not on `PATH` had no name by which sites could compare it.

**Fix.** A program that kernels run is also known by the setting that says where it lies (`node/referred.rs`), and each site follows its own setting. To keep version numbers in the paths was not built: sites spell one release in different ways.

**What is left.** A library that such a path names is not compared, nor is a table whose path ends as one of the installation's own does.

**Test.** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it` in `jobs/prefixes.rs`, with `solver-2.0`.

**Cost.** Sites with their own builds of such a program need `--site-builds`, as for one on `PATH`.
