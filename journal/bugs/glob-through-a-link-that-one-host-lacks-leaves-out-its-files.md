# A glob through a link that one host lacked left out its files

**Found by** an independent test of the operator's tools.

**Seen.** Exit 0 with one running host's files of two.

**Cause.** That host did not search, and only the literal pattern was held against its exports.

**Fix.** So is what the pattern becomes behind the links. The refusal asks for a path without them.

**Test.** `a_glob_may_not_pass_over_a_host_that_lacks_the_link_to_its_export`.

**Cost.** None.
