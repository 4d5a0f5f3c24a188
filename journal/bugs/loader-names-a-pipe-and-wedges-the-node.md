# A loader named a pipe and wedged the node

**Found by** the outside test of security.

**Seen.** A program's own dynamic loader listed a named pipe as a library. The node ran nobody's job again.

**Cause.** The node opened whatever the loader listed, outside the ranks' view and on its only working thread.

**Fix.** It looks only at what the ranks can see, on another thread, and reads only regular files.

**Test.** `a_node_does_not_wait_for_a_pipe_that_a_programs_loader_lists_as_a_library` in `testing/system/tests/mpi/neighbours.rs`.

**Cost.** None.
