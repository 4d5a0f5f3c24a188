# Copies opened up private folders

**Found by** the outside test of the shared folder.

**Seen.** With `--no-shared-folder`, a renamed folder of mode 700 came back as 755.

**Cause.** A copy's folders were made with the default mode.

**Fix.** They get the original's mode, with all rights for the owner.

**Test.** `a_private_folder_stays_private_when_it_is_moved` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** None.
