# The size of a table under another prefix was not compared

**Found by** an independent test of the latest fixes.

**Seen.** Two sites counted different numbers of layers.

**Cause.** Sizes were dropped under a prefix, since a file may hold that prefix.

**Fix.** A file in `share` keeps its size, unless it is a text with a path in it.

**What is left.** Sizes elsewhere under a prefix.

**Test.** `the_size_of_a_table_is_compared_unless_it_holds_its_prefix` in `jobs/prefixes.rs`.

**Cost.** A node reads up to 1 MiB of each such file that a kernel looks at.
