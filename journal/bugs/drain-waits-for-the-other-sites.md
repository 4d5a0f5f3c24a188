# The drain of an idle site waited for the other sites

**Found by** the outside test of the operator's tools.

**Seen** With all other sites down, `drain` never returned, and gave no reason.

**Cause** Only the scheduler was asked whether the site was idle.

**Fix** Without a scheduler, the site's leader is asked. If the site has ranks or unsaved chunks, or has no leader, `drain` says why it waits.

**Test** `a_drain_returns_without_a_scheduler_unless_its_site_has_unsaved_work` in `testing/system/tests/operator/sovereignty.rs`.

**Cost** Format: a field in a gateway's report on its health, which earlier builds ignore.
