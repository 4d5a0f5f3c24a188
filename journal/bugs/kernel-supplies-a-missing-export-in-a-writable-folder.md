# A kernel supplied a missing export in a `writable` folder

**Found by** an independent test of the stated limits.

**Seen.** Bob's kernel made the folder, and Ada's job took his file for the site's.

**Cause.** Only a name that exists can be mounted read-only.

**Fix.** The node makes the export as an empty folder before each sandbox, and stops the programs under which one is removed or replaced. To start no sandbox would have stopped jobs that do not use the export.

**Test.** `a_kernel_finds_no_deep_key_and_no_closed_folder_and_supplies_no_missing_export`, in `testing/system/tests/site/covers.rs`.

**Cost.** Its owner finds an empty folder in its place. A program that is running when it goes has up to a second in which to write there.
