# Ranks deleted files in a write-protected folder

**Found by** an independent test of MPI jobs.

**Seen.** After `chmod -R a-w raw`, a rank's `rm -f` and `sed -i` destroyed the files there, with exit 0.

**Cause.** The sequencer never read a folder's mode, a truncation by path never read the file's, and each rank's copy had all folders writable.

**Fix.** A rank's change of names needs its folders' modes to allow it, and so does a truncation by path. Copies get the modes once they are filled. Ranks do not know the modes of the working folder and of the shares themselves, so there the delivery keeps what they removed or replaced, and exits with 5.

**Test.** `ranks_destroy_nothing_that_is_write_protected` in `testing/system/tests/mpi/losses.rs`.

**Cost.** Ranks of a user who is root obey folders' modes too, as they did files'.
