# Copies could not move a folder of Python modules

**Found by** the outside test of the clients.

**Seen.** With `--no-shared-folder`, moving or removing a folder that had a `__pycache__` failed the job for a conflict.

**Cause.** That cache is in no copy, so the folder was never empty, which was taken for another rank's work.

**Fix.** Its `.pyc` files go with the folder. Any other file in it is still kept.

**Test.** `a_folder_of_python_modules_can_be_moved` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** Python compiles a moved folder's modules again.
