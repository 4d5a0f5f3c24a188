# `mpirun --id` overlooked an edited module, or a switched link

**Found by** an independent test of MPI jobs.

**Seen.** The same command attached and gave the old answer after the user had edited a compiled module, switched a link, filled an empty file, removed a flag, or replaced a file by one of the same size and date.

**Cause.** A file counted only once some of its bytes were loaded, and only its size and date were compared.

**Fix.** Every name that a rank finds is recorded, with what it stood for. A file that was read must also have its stamp, which moves with its inode's time of change. For a file with several names the size and the date still decide, since a delivery moves its stamp. Misses past the bound count as listings. What cannot be compared is refused with 3: installed files that no node confirms, a folder at another site, a job of an earlier release.

**Test.** `an_id_does_not_attach_once_anything_that_its_ranks_looked_at_has_changed` in `testing/system/tests/mpi/files.rs`.

**Cost.** One entry of the folder's log for each name that a site's ranks find. A `chmod` of an input, or a new hard link to it, now makes the job another. Not measured.
