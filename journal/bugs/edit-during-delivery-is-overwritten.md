# An edit during a delivery was overwritten

**Found by** the outside test of the shared folder.

**Seen.** The user appended to a file while a job's 6,000 files were put in place. The row was in no file, and the exit code was 0.

**Cause.** All paths were compared once. They were then removed and overwritten without another look, and removals came first.

**Fix.** A delivery has three stages, which [the design](../one-log-for-a-folder.md#delivery) describes. It prepares all that can fail. It then exchanges each draft with what is there, which goes to a private shelf. Only when the new names are durable is each displaced file verified, and dropped or kept by name. A journal carries conflicts over a kill. The marker goes before the state folder, and `wait` clears away a state folder that has no marker, which a kill used to leave for good.

**Test.** `commit/tests/interrupted.rs` in the client kills a delivery at each of its steps, and edits the folder at each, without root's rights. `wait_clears_up_after_a_killed_command` in `testing/system/tests/mpi/origin.rs`.

**Cost.** A few more renames and looks for each file, and a second sync of the job's folders. Replaced files take room until the delivery ends. The state folder has a journal and a shelf; the record of an earlier release is still read.
