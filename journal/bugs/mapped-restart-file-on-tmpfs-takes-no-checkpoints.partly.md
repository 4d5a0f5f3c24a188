# A mapped restart file on tmpfs took no checkpoints

**Found by** the review of the checkpoints' fix.

**Seen.** A program that mapped, changed, unmapped and closed its restart file took one checkpoint in 30 steps, and nothing was said.

**Cause.** tmpfs leaves a file's time alone when it is written through a mapping, so the close passed for a look.

**Fix.** On a file system in memory, or an overlay, which may lie on one, a digest of the file is compared too.

**Left.** A rank that stores through a mapping the very bytes that were there still counts as [having written nothing](rank-with-nothing-to-write-falls-out-of-step.md). If other ranks did write, checkpoints are skipped from then on, and the job's log says so. The script's second rank does that, so it still shows its defect. To wrap `mmap` was tried and fails: UCX overwrites the first `mmap` that it finds, which is then ours.

**Test.** `a_write_through_a_mapping_counts_where_it_leaves_the_files_time_alone` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** On those file systems, a matching file that is opened for reading and writing is read once at the open, and again at the close if its time is the same.
