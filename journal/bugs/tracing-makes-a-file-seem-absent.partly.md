# Tracing made a file seem absent

**Found by** an independent test of the stated limits.

**Seen** A kernel that handled `SIGHUP` missed a file that exists, with exit 0.

**Cause** A signal ends the wait of a traced call. That was noticed only for a list of signals.

**Fix** It is noticed for any signal that one of the kernel's processes sends to a handler without `SA_RESTART`, and the attempt does not count. Left: a signal from outside the sandbox that the kernel handles and goes on from. Its interruption looks like that of a process which is killed, and Python always has such a handler. The ranks of `mpirun` keep the list.

**Test** `no_signal_that_a_kernel_handles_makes_a_file_seem_absent`.

**Cost** Every call that sets a signal's handler comes to the node. Not measured.
