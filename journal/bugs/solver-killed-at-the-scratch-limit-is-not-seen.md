# A solver that was killed at the scratch limit was not seen

**Found by** an independent test of kernels and their nodes.

**Seen** Rows were made from two thirds of a scratch file, with exit 0.

**Cause** Crashes were a list of signals, which lacked `SIGXFSZ`.

**Fix** `sandbox/signals.rs` lists the harmless deaths: `SIGPIPE`, a signal other than a fault's that another of the kernel's processes has sent, and a request to end that the process has raised or asked for itself. Every other is a crash, so a `SIGTERM` from outside is one too, unless it only ends a `sleep`.

**Test** `only_a_death_that_the_kernel_has_meant_is_harmless_wherever_it_happens`.

**Cost** Each call that sends a signal comes to the node. Not measured.
