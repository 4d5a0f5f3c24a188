# `fetch` replaced the job file and the file of costs

**Found by** an independent test of earlier leads.

**Seen.** `fetch night -o night.toml` exited with 0, where `run` refuses.

**Cause.** Only the submitting command knew those paths.

**Fix.** They are listed with the job's own files, under a name that no sent file can have, so the stored format is the same.

**Test.** `an_output_spares_the_files_behind_a_chain_and_those_of_its_options` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** None. Jobs of earlier releases do not list them.
