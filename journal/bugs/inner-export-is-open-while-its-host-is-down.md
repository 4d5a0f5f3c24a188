# An inner export was open while its host was down

**Found by** the outside test of the operator's tools.

**Seen.** A gateway exported a folder, and a node a closed part of it. While the node was stopped, a barred user read that part by its name.

**Cause.** Only the node read the inner rules, and the gateway served the file without it.

**Fix.** A host that lists only the outer export now obeys the limits in any file of rules between its export and the file, as it does
those above an export. That holds for listings, for every read and for ranks' files.

**Limits.** As before, kernels are kept out of the inner export only on nodes that list it.

**Test.** `the_rules_of_an_inner_export_hold_on_a_host_that_lists_only_the_outer_one` in `crates/runtime/storage/tests/withheld.rs`.

**Cost.** Each read looks for rules in every folder between the export and the file. A file of rules in a folder that nobody exports now limits it.
