# A restart gave exit 5 though ranks rewrote their parts of an output

**Found by** an independent test of an earlier fix.

**Seen.** Ranks wrote their records at fixed offsets. The file was right, and was named as having rows twice.

**Cause.** Only a write over the old last byte cleared the doubt, and another rank could publish a write beyond it first.

**Fix.** If a write at an offset has raised the doubt, a later one by another rank that ends at just the old end takes it back. A header, or a rewrite of the whole, does not.

**Test.** `ranks_that_rewrite_their_records_in_any_order_have_none_twice` in `crates/core/folder/src/tests/cuts.rs`.

**Cost.** One more field in a checkpoint's tree.
