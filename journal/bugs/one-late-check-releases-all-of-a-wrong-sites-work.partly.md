# One late check released all of a wrong site's work

**Found by** the outside test of the core.

**Seen** A site wrote only headers, in milliseconds. Its check was held up for 0.4 s, and the job was done with 4 of 24 rows.

**Cause** An answer that differs passed if it took an eighth of the usual time, since it may have the host's name in it. One time decided.

**Fix** There are three reasons to doubt such an answer: it took under three quarters of the usual time, it is shorter, or the host has written as much at once.
With two of them, it must come three times in a row. One quick try is judged as before.

**Test** `one_check_that_is_held_up_does_not_pass_for_work`, in `gateway/job/evidence.rs`. `a_fast_host_passes_whose_outputs_have_its_name` guards the other side.

**Cost** Speed: two more runs of the check on some hosts, if the kernel does not repeat itself. A host that is held up three times in a row, or for nearly the usual time, still passes.

**What is left.** At a load of 100 to 280 the script still failed in about half of its runs, so it is among the known bugs again. The cause was not traced.
