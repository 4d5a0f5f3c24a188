# A link led past the rules of an inner export

**Found by** the outside test of the operator's tools.

**Seen.** A gateway exported a folder, and a node a closed part of it. A barred user read that part through a link in the outer folder.

**Cause.** The gateway read rules only at its own exports and above them. The node was not asked, since the path began outside its export.

**Fix.** A host that lists only the outer export now obeys the limits in any file of rules between its export and the file, as it does
those above an export. That holds for listings, for every read and for ranks' files.

**Limits.** As before, kernels are kept out of the inner export only on nodes that list it.

**Test.** `the_rules_of_an_inner_export_hold_on_a_host_that_lists_only_the_outer_one` in `crates/runtime/storage/tests/withheld.rs`.

**Cost.** Each read looks for rules in every folder between the export and the file. A file of rules in a folder that nobody exports now limits it.
