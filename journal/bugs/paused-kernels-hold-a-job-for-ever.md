# Paused kernels held a job for ever

**Found by** the outside test of the known issues.

**Seen** All four first attempts were stopped by a signal, no slot was free, and no second attempt began.

**Cause** Only a second attempt got past a kernel that hangs, and that needs a slot.

**Fix** A node ends a kernel that [has been stopped](kernel-with-a-stopped-helper-never-ends.md), and has used no processor time, for 30 s. The chunk is not blamed.

**Test** `a_kernel_that_stays_stopped_gives_up_its_slot_without_blame`, in `crates/runtime/executor/tests/kernels.rs`.

**Cost** A kernel that is paused on purpose, while its node runs on, loses its work.
