# `--verify` took one site's word while the other was cut off

**Found by** an independent check of clients' records.

**Seen** `--verify all` exited with 0, and every chunk was wrong.

**Cause** Two hosts of one site would do as soon as no other site had a share.

**Fix** A site is awaited for 30 s after it was last heard, or after the scheduler's start. Left: after that, two hosts still do, since a job must outlive the loss of a site.

**Test** `a_second_site_that_is_out_of_touch_for_a_while_is_awaited`.

**Cost** Up to 30 s when the only other site is lost.
