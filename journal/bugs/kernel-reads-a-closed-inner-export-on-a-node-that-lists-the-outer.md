# A kernel read a closed inner export on a node that listed the outer one

**Found by** an independent test of the stated limits.

**Seen.** Bob was refused the file as an input, but his kernel read it.

**Cause.** A node looked for rules only in and above its own exports.

**Fix.** [The search for keys](../searching-all-that-a-sandbox-shows.md) also finds files of rules, in exports and `readable` folders. To be told the site's exports by the replicas would have missed one that is mounted at another path.

**Test.** `a_kernel_finds_no_deep_key_and_no_closed_folder_and_supplies_no_missing_export`, in `testing/system/tests/site/covers.rs`.

**Cost.** A node reads each such file every second, for each user that it has.
