# A stage stayed open if its survey was closed and archived at once

**Found by** an independent test of the operator's tools.

**Seen.** The owner wrote `users = []` in a survey's folder, and moved that to an archive in the same export. The stage could still be read.

**Cause.** Rules were read only at the folder's old path, and no host had looked there in between.

**Fix.** A host that misses a listed folder searches its exports for that inode and time of birth, and reads the rules on the way to it. They bind readers, and clear nothing.
To keep a descriptor of each listed folder would follow a move without a search, but it ends with the process, and keeps the export from being unmounted.

**Still open.** Rules that are removed before anybody has read them leave no trace. A search ends after two seconds, and is repeated only after ten minutes.

**Test.** `the_rules_of_a_folder_that_is_closed_and_moved_at_once_bind_its_stage`.

**Cost.** That search, on each exporting disk, for as long as a stage's folder is gone. An archive's own rules now bind the stages of the surveys that are moved into it.
