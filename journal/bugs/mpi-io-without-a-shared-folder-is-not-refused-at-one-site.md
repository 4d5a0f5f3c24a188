# MPI-IO without a shared folder was not refused at one site

**Found by** an independent test of MPI jobs.

**Seen.** Under `--no-shared-folder`, a program that checked no codes left an empty image, with exit 0.

**Cause.** Only communicators that span sites were refused, though the copies of any two ranks differ.

**Fix.** To open a file in a rank's copy for writing, together with other ranks, fails the job and says why.

**Test.** `ranks_with_copies_of_the_folder_cannot_write_one_file_together` in `testing/system/tests/mpi/errors.rs`.

**Cost.** None.
