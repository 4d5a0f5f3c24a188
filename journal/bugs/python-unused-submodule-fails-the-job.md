# An unused submodule failed the job

**Found by** the review of the Python fixes.

**Seen.** The program had imported `solver.plots`, which needs a file that is too large to be sent. The job failed, though its
function never used that module.

**Cause.** An import makes a submodule an attribute of its package. That counted as a change, and the edit imported the submodule.

**Fix.** That attribute is left out for a submodule that the nodes cannot import.

**Test.** `test_a_written_program` with "a submodule that the nodes cannot import, and do not need", in
`crates/api/python/tests/test_modules.py`.

**Cost.** None.
