# A subfolder that a node exported escaped the rules above it

**Found by** the outside test of the operator's tools.

**Seen.** The gateway exported `surveys` for one user, and a node exported `surveys/north`. Another user read it through the node.
An export whose `gridspan-export.toml` was a link to something missing also counted as having no rules.

**Cause.** A host knew only its own exports. The missing target was taken for a missing file.

**Fix.** An export obeys the limits in any file of rules above it on its file system, whoever exports that folder. This also keeps kernels out.
Where a node mounts nothing but the subfolder, the gateway adds the rules of the outer export to those of the listing, so the job is refused.
A link that leads nowhere allows nothing.

**Test.** `a_file_obeys_every_export_above_it_whatever_link_led_to_it` in `crates/runtime/storage/src/exports.rs`, and
`a_match_is_under_an_export_that_only_another_host_has` in the gateway's `listing_merge.rs`.

**Cost.** Each check of rules looks into the folders above the export. A file of rules that was left in one of them now applies.
