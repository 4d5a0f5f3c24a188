# A glob missed the disk of a host that was down

**Found by** the outside test of the known limits.

**Seen** Half of a survey lay on one host's disk, mounted under the shared export after its daemon had started, or behind a link in it. With that host down, a glob exited 0 on the other half.

**Cause** Whether a glob could reach a silent host's folder was judged by their names alone, and a late mount was never recorded.

**Fix** A search [records the mounts](forget-drops-a-running-gateways-exports-and-a-glob-runs-on-part.md) in which it finds files. Hosts now also say where the links on a glob's way lead, and those folders count as reached.
A disk that was mounted late, and that no search saw before its host went down, cannot be known.

**Test** `site/holders.rs`, `a_host_is_missed_if_a_link_on_the_globs_way_leads_to_its_disk`.

**Cost** A host's listing has one more field.
