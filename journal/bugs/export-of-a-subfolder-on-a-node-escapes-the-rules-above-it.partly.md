# A file of rules that was a dangling link allowed everything

**Found by** the outside test of the operator's tools.

**Seen.** An export whose `gridspan-export.toml` was a link to something missing counted as having no rules.

**Cause.** The missing target was taken for a missing file.

**Fix.** Such a link allows nothing. The script's other case is not fixed: a host knows only its own exports, so a folder that
only a node exports escapes the rules of a folder above it that only the gateway exports.

**Test.** `a_file_obeys_every_export_above_it_whatever_link_led_to_it` in `crates/runtime/storage/src/exports.rs`.

**Cost.** None.
