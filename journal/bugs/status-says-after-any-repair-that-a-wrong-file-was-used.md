# `status` said after any repair that a wrong file had been used

**Found by** an independent test of the operator's tools.

**Cause.** It gave one reason for every job that had started again by itself. The log does not keep the reason.

**Fix.** It names both that are possible: lost outputs, or sites that differed in a file. The lines before it name any such file.

**Test.** `a_repaired_job_is_still_a_job_on_all_its_input` in `jobs/chains/repairs.rs`.

**Cost.** None.
