# Guides as recipes, and a test that follows them

**The problem.** The guide to running jobs had 3,700 words, and 438 of them, all about refused inputs, came before the table of `--split`. Each bug's fix had added its sentence
where its subject came up. The pages of results had 17,000 words, of which about 150 were on the present release. Only the tutorial and the operator's guide were ever run.

**The options.**

| option | why, or why not |
| --- | --- |
| Reorder each guide: common case first, rare cases last | The next fix puts its sentence in the middle again, since the page has no other place for it |
| Delete the rare cases | They are promises, and the audit is written from them |
| Call the old pages what they are, a reference, and write new guides by task | Chosen. A fix now has an obvious place, and it is not the guide. Git follows the renames, so changes that were under way still applied |

**How the recipes are checked.** `scripts/docs/recipes` runs each page's `sh` blocks on one lab of three sites, all pages at once, and demands every line of its `text` blocks
in the output. Checking only that options exist, as `make docs` does, would have missed the first draft of the Seismic Unix recipe: it gave `susynlv` metres where it takes kilometres, and
`sumigpresp` crashed on every shot.

The recipes have their own toy survey, in `examples/practice`. The Kirchhoff example was the other choice, but a reader cannot make one of its shots fail with one argument, or read its kernel in a minute.

**What is not checked.** Debian has no Seismic Unix, and the repository builds no outside code. So that recipe runs only where `$CWPROOT` is set. It passed with Seismic Unix built from its source.
The lines for `crontab` and GROMACS are only checked for their options.

**The results.** The three old pages moved here, as [measurements](earlier-measurements.md), [campaigns](earlier-campaigns.md) and [audits](earlier-audits.md). The new ones have a
fifth of the words, and mark each figure that is still 0.3's.
