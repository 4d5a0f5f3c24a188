# A site whose kernels hung held a finished job for ever

**Found by** the review of the cross-check.

**Seen** One site computed every chunk, the others hung, and nothing was ever saved.

**Cause** Silent sites were awaited without a limit if they were the more, or if the outputs had come at once.

**Fix** They are given up once they have not used the processor for a minute.

**Test** `sites_that_hang_are_given_up_however_many_they_are`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** A broken site now wins against sound kernels that only wait for over a minute, if it writes nothing to standard error. See [the fuller
entry](lone-quick-sites-rubbish-is-released-by-a-timeout.md).
