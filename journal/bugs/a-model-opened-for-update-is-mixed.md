# Two versions of a model that was opened for update were mixed

**Found by** the review of the tracing of reads.

**Seen** A Fortran kernel's model, in a writable folder, was replaced in mid-job, with exit 0. Tracing had caused it.

**Cause** Fortran opens its input for writing too, so any change was put down to the kernel.

**Fix** A named file that has once outlasted a kernel unchanged is an input. One that the command does not name, or that is changed during the first chunks, is still put down to the kernel.

**Test** `jobs/reads.rs`, `a_named_file_counts_however_the_kernel_comes_to_it`.

**Cost** A job fails if its kernels open a named file for update, and only later ones write to it, as it did before tracing.
