# A kernel that skips finished shots never ended

**Found by** the review of the cross-check.

**Seen** Every host was set aside, and the job waited for ever.

**Cause** A check repeats a finished chunk, for which such a kernel writes nothing, and an empty answer convicted the host.

**Fix** Once a host has given an ordinary output after a short one, the site makes one check at once, while it knows a host to be sound. If that host
skips the work and then computes another chunk rightly, the kernel is taken to skip repeats, and a short answer convicts no host that has computed rightly.

**Left** If no short output comes before a full one, or no full one after that check, the job cannot be told from one whose hosts have all broken: it waits.
The script of this name and `kernel-that-skips-only-the-last-shots-never-ends` show that.
Learning the same from any check ended more such jobs, but [with rows missing](kernel-that-skips-finished-shots-loses-its-quick-rows.partly.md), and was undone.

**Test** `a_kernel_that_skips_or_refuses_a_repeat_finishes_although_some_outputs_are_empty`, in `testing/simulator/src/slots/cross_check.rs`.
`a_kernel_with_empty_outputs_is_still_doubted_when_every_host_breaks` guards the other side.

**Cost** Speed: one more chunk at each site, for a kernel that is sometimes rightly short.
