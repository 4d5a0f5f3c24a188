# A new folder took the group and the lists of the one that it replaced

**Found by** the outside test of MPI jobs.

**Seen.** A rank moved a project's `results` aside and made a private one. The project's group could read that, and write its files.

**Cause.** A delivery keeps a folder that is there already, and new files inherited from whatever folder had their path.

**Fix.** Nothing inherits from a replaced folder. At the end of the delivery it gets the group and the lists of the job's folder, and
so do the copies of logs in it. A moved folder no longer gains its new parent's default list either.

Under `--no-shared-folder` a node tells a folder that was made again by its inode and birth time, and marks it as renewed. To remove and make it in the job's folder
was rejected: the usual `rm -r out; mkdir out` by rank 0 would then conflict with every other rank that returns a file into `out`.

While the job runs, the copy of a log lies in the old folder, and was open to its group. The site now reports all below such a folder as for its owner alone.
To change the copy's group would have left the old folder's access lists on it.

What remains: a moved folder that replaces another keeps that one's group after a `fetch` into
another folder, or if the delivery is killed in the midst of this step, since its old path then no longer tells what it had.

**Test.** `a_folder_takes_no_rules_from_the_one_that_it_replaces` and `the_copy_of_a_log_is_private_while_it_lies_in_a_folder_that_the_job_has_replaced`, in `testing/system/tests/mpi/deliveries.rs`.

**Cost.** A few calls for each moved or replaced folder, and an empty file `renewing` in the job's state folder.
