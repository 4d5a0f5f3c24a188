# Under `--local`, a kernel read an old scratch file

**Found by** the second outside test of the clients.

**Seen** An argument named the kernel's scratch file in `/tmp`, which a trial by hand had left. Every chunk gave the trial's answer, with exit 0.

**Cause** A file in `/tmp` that a command names was shown read-only, in case it was an input. The kernel's write failed, and it read the old bytes.

**Fix** Each kernel gets a copy of such a file, which serves as an input and as scratch. Programs, write-protected files and the job's own files are still shown read-only.

**Test** `jobs/own_files.rs`, `a_local_kernel_can_write_to_a_scratch_file_that_a_trial_by_hand_has_left`.

**Cost** A large file in `/tmp` that is named without `--broadcast` is copied for each kernel that starts.
