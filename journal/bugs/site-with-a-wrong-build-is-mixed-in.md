# A wrong build was mixed in

**Found by** the outside test of the known issues.

**Seen** One site's build of an installed program gave other numbers at the usual pace, and they were in the result.

**Cause** Builds were recorded, and never compared.

**Fix** Each output names its build. One that is not the reference's is withheld until a host with that build has computed the reference's chunk.

**Test** `a_build_that_is_wrong_at_the_usual_pace_is_outvoted_and_one_that_is_right_is_used`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
