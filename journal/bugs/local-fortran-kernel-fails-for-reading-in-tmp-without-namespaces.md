# A local Fortran kernel failed for reading in `/tmp`

**Found by** an independent test of the fixes to what kernels read.

**Seen** Without namespaces, a sound job failed for trying to write a file that it only read.

**Cause** Fortran first opens a file for update, and that counted as a trespass.

**Fix** That call is refused, and the attempt goes on.

**Test** `it_may_read_a_file_there_that_it_has_first_tried_to_open_for_update_as_fortran_does`.

**Cost** None.
