# A file that was moved to a refused name was destroyed

**Found by** the outside test of the shared folder.

**Seen.** `mv cluster.yaml .kube/config` succeeded in the job. The delivery removed the old name and refused the new one.

**Cause.** A refused file was dropped, though it could be the only successor of a removed one.

**Fix.** It is delivered at the top of the folder under a harmless name, such as `_.kube_config.from-ID`, with mode 600 and exit 5.

**Test.** `a_file_that_was_moved_to_a_refused_name_comes_back_under_a_harmless_one` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** None.
