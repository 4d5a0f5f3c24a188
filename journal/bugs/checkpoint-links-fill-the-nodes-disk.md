# Links in a checkpoint filled the node's disk

**Found by** the outside test of security.

**Seen.** 60 links to a file of 10 MB had the node write 580 MiB, under a scratch limit of 20 MiB.

**Cause.** The node copied a file once for each name, into a folder that is not measured.

**Fix.** A file is copied once, however many names it has. A snapshot that is longer than the scratch limit, as with sparse files, fails the job. Once a rank's unsaved snapshots together exceed the limit, it waits for the saving, or each new one replaces an earlier one.

**Test.** `a_checkpoint_copies_a_file_once_and_no_more_than_the_scratch_limit` in `testing/system/tests/site/neighbours.rs`.

**Cost.** A rank's copies can still take four times the limit: the one being saved, those that wait, and the one being made.
