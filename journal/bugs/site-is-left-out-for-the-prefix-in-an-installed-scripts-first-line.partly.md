# A site was left out for the prefix in a script's first line

**Found by** an independent test of what kernels read.

**Seen.** Of two equal virtual environments only one was used, if the kernel ran a script that pip had installed.

**Cause.** A program on `PATH` was compared byte for byte.

**Fix.** Its own folder is left out of the path of its interpreter. Other paths in it still count, since a wrapper may choose a solver's release by one.

**What is left.** A script in `bin` or `share` that holds its prefix in a later line still needs `--site-builds`.

**Test.** `equal_installations_under_different_prefixes_use_every_site` in `jobs/prefixes.rs`, with `from-pip`.

**Cost.** None.
