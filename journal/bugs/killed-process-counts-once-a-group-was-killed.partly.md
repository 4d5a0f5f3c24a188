# A killed process counted once the kernel had killed a group

**Found by** an independent test of the stated limits.

**Seen** Exit 0 with 4 of 10 rows.

**Cause** A signal to a group or a descriptor excused every later `SIGKILL`.

**Fix** It excuses that signal, in that group or process alone. Left: an untraced kernel, and a process that outlives the kernel's first, whose `SIGKILL` cannot be told from the sandbox's own clearing up.

**Test** `only_a_death_that_the_kernel_has_meant_is_harmless_wherever_it_happens`.

**Cost** Not measured.
