# A killed process counted once the kernel had killed a group

**Found by** an independent test of the stated limits.

**Seen** Exit 0 with 4 of 10 rows.

**Cause** A signal to a group or a descriptor excused every later `SIGKILL`.

**Fix** It excuses that signal, in that group or process alone. The subreaper says which leftovers it has killed itself, so any other has crashed. Left: an untraced kernel.

**Test** `only_a_death_that_the_kernel_has_meant_is_harmless_wherever_it_happens`, `a_death_is_seen_after_tidying_up_and_after_the_first_process_has_ended`, and `jobs/generated/deaths.rs`.

**Cost** Not measured.
