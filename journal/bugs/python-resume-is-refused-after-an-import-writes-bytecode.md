# New bytecode in an environment made another job

**Found by** the outside test of the clients.

**Seen.** After an import in an environment without bytecode, a failed job could be neither resumed nor attached to.

**Cause.** Software was known by its archive, which must hold the bytecode so that kernels start quickly.

**Fix.** A job also records its software's *essence*: a hash of the files without `__pycache__`, their dates and the folder's own
path. `resume` and a retry accept another archive of the same essence, and the job keeps its first. That holds for MPI jobs too.

**Test.** `a_job_is_resumed_and_attached_to_after_an_import_has_written_bytecode` in `testing/system/tests/jobs/software.rs`.

**Cost.** A job's description has a new field, which an older build ignores. Jobs without it, and software that is given as an
archive, are still known by their archives. An `--incremental` series still computes everything again after new bytecode.
