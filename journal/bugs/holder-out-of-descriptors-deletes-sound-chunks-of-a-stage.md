# A failed read deleted sound chunks of a stage

**Found by** an independent test of disks that fail.

**Seen** Each `open` that failed with `EMFILE` cost a holder one chunk for good.

**Cause** A check removed its entry at any error, as suits a copy.

**Fix** A kept output goes only if it is missing or has another digest. After any other error it stays, is not listed, and so is copied again.

**Test** `a_kept_output_that_cannot_be_read_stays_but_does_not_count`, in `crates/runtime/daemon/src/cache/disk/tests.rs`.

**Cost** An output may cross a link needlessly.
