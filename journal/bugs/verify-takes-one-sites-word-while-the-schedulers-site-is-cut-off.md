# `--verify` took one site's word while the other was cut off

**Found by** an independent check of clients' records.

**Seen** `--verify all` exited with 0, and every chunk was wrong.

**Cause** Two hosts of one site would do as soon as no other site had a share.

**Fix** A site that has had nodes is awaited until it is back or is drained, and `status` names it. A first fix waited for 30 s, which only made the cut longer.

**Test** `a_second_site_that_is_out_of_touch_for_a_while_is_awaited`, and `however_long_it_stays_away`.

**Cost** A job with `--verify` waits for an operator when the only other site is lost for good.
