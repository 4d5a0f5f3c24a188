# A glob with `..` through a link left out a host's files

**Found by** an independent test of the last fixes.

**Seen.** `../survey/shots/*.su` ran without the files of a host that lacks the link, with exit 0.

**Cause.** The check for hosts that have not searched passed over any glob with `..`.

**Fix.** It goes by the real patterns that the other hosts have found behind it.

**Test.** `a_glob_may_not_pass_over_a_host_that_lacks_the_link_to_its_export` in `listing_merge.rs`.

**Cost.** None.
