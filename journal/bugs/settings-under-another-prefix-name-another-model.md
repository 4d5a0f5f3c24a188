# Settings under another prefix named another model

**Found by** an independent test of the fixes to what kernels read.

**Seen** Two sites' settings named different models, or their `awk` scripts had different patterns. The result mixed both, with exit 0.

**Cause** To compare texts under different prefixes, every word that looked like an absolute path was left out.

**Fix** Only prefixes are left out: the installation's own, and what comes before another's `bin` or `lib` (`node/relocated.rs`).

**Test** `texts_are_the_same_only_if_they_differ_in_nothing_but_prefixes`, and `jobs/generated/installations.rs`.

**Cost** A site whose settings name its own scratch folder is left out, unless that file is `per_site` or the job has `--site-builds`.

**Also seen** by `awk-script-under-another-prefix-differs-in-a-pattern`, which now holds. An awk, sed or Perl script under another prefix may differ in a /pattern/.
