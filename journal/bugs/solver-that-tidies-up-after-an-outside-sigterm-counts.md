# A solver that tidied up after a `SIGTERM` from outside counted

**Found by** an independent test of the fixes to what kernels read.

**Seen** Its half output was saved, with exit 0.

**Cause** A process was excused for raising that signal itself, as most do once they have tidied up.

**Fix** Only a signal from another of the kernel's processes excuses a death.

**Test** `a_death_is_seen_after_tidying_up_and_after_the_first_process_has_ended`, and `jobs/generated/deaths.rs`.

**Cost** A helper that ends itself with a signal fails the attempt.
