# One host's hung disk blocked `--incremental` and retries at every site

**Found by** the outside test of the core.

**Seen** The commands printed nothing, and never returned.

**Cause** Every node is asked about a kernel's files, and only one with a hung mount was given up.

**Fix** One with a hung disk is given up too.

**Test** `sick::a_series_goes_on_while_one_hosts_disk_hangs`.

**Cost** None.
