# Ctrl-C on `mpirun` dropped the ranks' files

**Found by** the second outside test of the clients.

**Seen.** The job had moved a file of a folder that is in no export. After a signal `mpirun` hung for a minute, and none of the job's files was saved.

**Cause.** A cancelled job needs the moved file in order to save it, and only `mpirun` could give it. That did nothing else while it waited for the cancel to end.

**Fix.** `mpirun` goes on serving the folder while it cancels. `gridspan cancel` serves it too, if it is on that machine.

**Test.** `a_command_that_cancels_goes_on_serving_the_folder` in `testing/system/tests/mpi/deliveries.rs`.

**Cost.** None.
