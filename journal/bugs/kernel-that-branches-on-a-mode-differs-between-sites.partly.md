# A kernel that branched on a mode differed between sites

**Found by** an independent test of the stated limits.

**Seen** A kernel took a model only if it was read-only. One site's copy was not, and the result mixed two models with exit 0.

**Cause** Modes were never compared between sites.

**Fix** A file's mode enters the register if the command line or the script of the process that looks at it asks for modes (`sandbox/interests.rs`).
Left: a compiled program or an imported module that uses the mode. `stat` gives it to every caller, so a solver that branches on it makes the same calls as one that wants the size.
The second must use sites whose copies were made with another umask.

**Test** `modes_and_dates_are_compared_for_a_kernel_that_asks_for_them_and_for_no_other`.

**Cost** The node reads the command line and the script of each process that looks at data outside its job.
