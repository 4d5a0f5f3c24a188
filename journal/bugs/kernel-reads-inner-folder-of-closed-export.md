# A kernel read an inner folder of a closed export

**Found by** the outside test of security.

**Seen.** A user who was refused a file as `--input` read it with `cat`.

**Cause.** The node asked each export's own rules, and not those of the exports above it.

**Fix.** It asks them all, as reads of inputs do.

**Test.** `a_kernel_does_not_see_an_export_within_one_that_is_closed_to_its_user` in `testing/system/tests/site/rules.rs`.

**Cost.** None.
