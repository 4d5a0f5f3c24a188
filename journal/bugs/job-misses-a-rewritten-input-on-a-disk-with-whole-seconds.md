# A job missed a rewrite of its input on a disk with whole seconds

**Found by** an independent test of the clients.

**Seen** Old and new chunks, with exit 0.

**Cause** A write within the second of the last one leaves the stamp as it is, and such a stamp was trusted.

**Fix** A listing waits until that second has passed, before anything is read. It goes by the host's clock, so a file server's must agree with that.

**Test** `a_stamp_in_whole_seconds_is_outlasted_unless_its_clock_is_wrong` has only the length of the wait. The rest needs a loop device.

**Cost** Up to a second, for an input that has just been written to such a disk.
