# Dismissing a site took its users' results

**Found by** the outside test of the operator's tools.

**Seen:** After `dismiss d`, a user of d was refused at every site, her running job was cancelled, and nobody could fetch her results.

**Cause:** `dismiss SITE` revoked the whole site, its users included.

**Fix:** It retires the site's gateways, as `dismiss` does for one gateway, and revokes its nodes. Its users' certificates stay valid until they expire, as the guide promised. `revoke` works for a dismissed site, and shuts out its users too.

**Test:** `a_dismissed_sites_user_keeps_her_results_until_the_site_is_revoked` in `testing/system/tests/operator/changes.rs`.

**Cost:** As for any dismissed gateway, its key can pose as its site's users for one certificate's lifetime, unless it is revoked. It [admits nobody new](dismissed-sites-keys-work-in-a-new-site-of-its-name.md).
