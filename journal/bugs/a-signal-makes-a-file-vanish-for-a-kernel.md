# A signal made a file vanish for a kernel

**Found by** the review of the tracing of reads.

**Seen** With `SIGUSR1` from a child, `os.path.exists` was false for a file that was there, with exit 0. Tracing had caused it.

**Cause** A call that is held up can be interrupted, and the node looked out only for timers' signals.

**Fix** It looks out for `SIGUSR1`, `SIGUSR2` and the real-time signals too, and for any of these signals being sent. A kernel that goes on after yet another signal, such as `SIGINT`, can still be disturbed unnoticed.

**Test** `executor/tests/kernels.rs`, `no_signal_makes_a_traced_kernel_miss_a_file_unnoticed`.

**Cost** None.
