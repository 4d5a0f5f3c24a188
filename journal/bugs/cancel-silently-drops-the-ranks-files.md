# A cancel silently dropped the ranks' files

**Found by** the outside test of the shared folder.

**Seen.** A job behind a thin link had moved a 50 MB input. After Ctrl-C none of its files came back, and `mpirun` said only that it was cancelled.

**Cause.** The scheduler gave a cancelled job 60 s to list its files. Listing reads the user's bytes of every file that was changed or moved.

**Fix.** Only the stopping of the ranks has that limit now. The sites are told of the cancel, and do without the user's bytes once these have been out of reach for 20 s, so that one file cannot cost the others. A job that still ends without its files, because one of its sites is out of reach, says so.

**Test.** `a_cancelled_job_takes_as_long_to_list_its_files_as_the_links_need` and `a_cancelled_job_that_cannot_save_its_files_says_so` in `crates/core/scheduler/src/gang/tests.rs`, and `a_cancelled_job_saves_what_it_can_without_the_users_machine` in `testing/system/tests/mpi/changes.rs`.

**Cost.** A cancelled job holds its slots for as long as its saving takes. A gang's directive has a new field, which an earlier build ignores.
