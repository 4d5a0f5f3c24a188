# Two waiting dismissals of store hosts returned together

**Found by** an independent test of the stores.

**Seen:** Sites a and b each dismissed a store host while c was still copying. Both commands waited, and returned as soon as c was whole. Only c then had the result, and its loss lost it.

**Cause:** That of [the dismissals at all sites at once](store-hosts-dismissed-at-all-sites-at-once-lose-every-result.md): a host counted until the moment at which it was revoked.

**Fix:** The same. Each host stops counting as its command begins, so neither command can count on the other's.

**Test:** `results_and_kept_work_outlive_the_dismissal_of_all_store_hosts_at_once` in `testing/system/tests/site/stores/operators.rs`.

**Cost:** As there.
