# A warm kernel kept the last job's zipped library

**Found by** an independent test of kernels and their nodes.

**Seen** A job with a rebuilt wheel gave the old library's output.

**Cause** A wheel was taken for data, which a warm kernel is given anew for each job.

**Fix** Every zip archive is part of the program, but for `.npz`, `.pt`, `.keras` and `.xlsx`.

**Test** `a_warm_kernel_is_replaced_once_its_zipped_library_has_changed`.

**Cost** Other zipped data that changes costs a new kernel.
