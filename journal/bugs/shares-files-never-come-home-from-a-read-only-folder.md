# Nothing came home if the working folder was write-protected

**Found by** the second outside test of the clients.

**Seen.** A job with `--share ../results` ran, and delivered nothing, with exit code 5.

**Cause.** The delivery keeps its state and a lock in the working folder.

**Fix.** The user's own folder is opened for the delivery, and closed again. If it is another account's, or on a read-only disk, the state goes into the first share in which the user may write.

**Test.** `the_working_directory_gets_its_mode_and_may_be_write_protected` in `testing/system/tests/mpi/deliveries.rs`. `a_share_gets_its_files_though_the_working_directory_is_a_colleagues` in `crates/api/client/src/mpi/folder/commit/tests/colleagues.rs`.

**Cost.** A command that is killed during the delivery leaves the working folder writable to its owner. Such a folder has no marker, so it takes `fetch`, and not `wait`, to finish the delivery.
