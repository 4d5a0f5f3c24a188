# A site that was rebuilt by invitation founded its logs again

**Found by** the review of the fixes for saved results.

**Seen.** A destroyed site was rebuilt with `invite SITE/gateway/NAME`, `join`, and `up` with its first secret. Its replicas founded logs on their empty disks, and a done job was lost.

**Cause.** The charter [lists the first replicas that have joined](rebuilt-site-founds-its-logs-again-and-a-done-job-is-lost.md), but `invite` signed a new charter only if the sites had changed. So the invitation carried one from before any replica had joined.

**Fix.** The root also signs a new charter for a gateway's invitation if it has heard of more such joinings. Its folder then keeps them for a later `init`. As before, the gateway from which the order is given must have heard that the replica joined.

**Test.** `a_site_that_is_rebuilt_by_invitation_founds_no_log_with_its_first_secret` in `testing/system/tests/operator/setup.rs`.

**Cost.** None.
