# A subfolder escaped the rules of a group's sticky export

**Found by** the outside test of the operator's tools.

**Seen.** A gateway exported a folder of mode 3775, and a node only a subfolder. A barred user's kernel read that.

**Cause.** Rules above an export were ignored in every sticky folder.

**Fix.** They are ignored only if every account may write there too, and the file is neither root's nor that of the folder's owner.

**Test.** `the_owners_rules_in_a_sticky_folder_hold_for_an_export_below_it` in `crates/runtime/storage/src/exports.rs`.

**Cost.** None.
