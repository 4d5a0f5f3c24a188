# Daemons deleted a user's file named `probe`

**Found by** an independent test of the stores.

**Seen:** A store host was given a folder that held other things. It emptied and removed the file `probe` there.

**Cause:** The probe of a disk's speed created its file under that name, which no claim covered. Every daemon probes its data folder and its caches so. A store host also overwrote `replica.draft`.

**Fix:** The probe uses a file without a name, and the draft a temporary one.

**Test:** `a_sites_operator_adds_a_store_host_hears_of_its_loss_and_dismisses_it` in `testing/system/tests/operator/stores.rs`.

**Cost:** None.
