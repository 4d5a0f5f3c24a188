# A rank could not make a folder setgid through its own links

**Found by** the review of the security fixes.

**Seen.** `chmod 2775` of `/dev/fd/N` or `/proc/self/cwd/d` failed in a rank.

**Cause.** The node carries out such a call, and `/proc/self` means something else to it. It knew only `/proc/self/fd/N`.

**Fix.** A path that starts with the caller's `cwd` or `fd/N` in `/proc`, or with `/dev/fd/N`, is followed from that descriptor.
This serves `connect` too.

**Test.** `a_folder_is_made_setgid_through_the_programs_own_links` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** None.
