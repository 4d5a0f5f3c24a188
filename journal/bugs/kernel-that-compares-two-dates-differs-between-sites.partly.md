# A kernel that compared two dates differed between sites

**Found by** an independent test of the stated limits.

**Seen** `[ edited -nt base ]` chose another model at a site that had copied them in another order, with exit 0.

**Cause** Dates were compared only after a listing.

**Fix** If a process's command line or script asks for dates, the register holds which is the newer of each file that it opens and each that it passes over. Copies with other dates in the same order still agree.
Left: a compiled program or an imported module that uses a date without listing the folder, and any program that holds one against the clock. `stat` gives it to every caller, so a solver that branches on it makes the same calls as one that wants the size.
The second must use sites whose copies were made with plain `cp`.

**Test** `modes_and_dates_are_compared_for_a_kernel_that_asks_for_them_and_for_no_other`.

**Cost** An entry for each such pair.
