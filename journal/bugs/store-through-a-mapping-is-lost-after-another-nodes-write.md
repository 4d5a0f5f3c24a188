# A store through a mapping was lost after another node's write

**Seen.** Rank 1 kept a flag mapped. Rank 0 set it with `write()` and closed the file. After a barrier rank 1 cleared it and called `msync`. The flag stayed set, with exit 0.

**Cause.** A node finds stores by comparing a page with what it gave to Linux. Rank 1's page still had the old byte. Only stores had pages recalled, and writes did not.

**Options.** To refuse every page that is written back over another node's newer write would fail the common programs in which one rank writes a header and others store behind it.
To recall at every close would make each cross the links, and ask all nodes.

**Fix.** A close or a sync recalls what was written, from the nodes that may have the file mapped. A node tells all sites before it opens for reading and writing a file that it has not made,
and their answers carry their clocks. So each write is either seen by that `open`, or recalled later.

**Test.** `a_store_through_a_mapping_outlasts_another_nodes_write` in `testing/system/tests/folder`.

**Cost.** Not timed. A close after writes asks its own gateway once more. Such an `open` takes one round trip between sites, once for each site and file. If N nodes all open one file in that way and write to it,
as Fortran's direct access does, their closes send N² small messages within the sites. MPI-IO's opens are exempt, and its closes ask only the node that made the file.

**Missing.** The folder has not been through random faults with this change.
