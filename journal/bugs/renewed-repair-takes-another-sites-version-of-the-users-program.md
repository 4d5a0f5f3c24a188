# A repair that started afresh took another site's version of the user's program

**Found by** an independent test of the last fixes.

**Seen.** A table was updated, and an intermediate job's outputs were lost. All were computed again by a site with another version of the unchanged program, and the reader exited with 0.

**Cause.** Starting afresh forgot the digests of the user's programs, whatever file had changed.

**Fix.** They are kept, unless her own site has been left out for one of them, which shows that it has been replaced there.

**Test.** `a_repair_that_starts_afresh_keeps_the_users_program_unless_her_site_has_replaced_it` in `catalog/reopening/tests.rs`.

**Cost.** None.
