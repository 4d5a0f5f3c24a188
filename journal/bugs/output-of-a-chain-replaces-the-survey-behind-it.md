# The output of a chained job replaced the survey behind it

**Found by** an independent test of earlier leads.

**Seen.** `run --input job:clean --output SURVEY` exited with 0, and the raw survey had 16 bytes. So it was with a stage, and with `fetch`.

**Cause.** Only the job's own list of files was spared.

**Fix.** `spare_chain` in `replaced.rs` follows a job's inputs and broadcast results back through every job and stage that still exists, and spares all their files. `run`, `--local`, steps, `fetch`, `report` and Python use it.

**Test.** `an_output_spares_the_files_behind_a_chain_and_those_of_its_options` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** If the output exists already, one look-up for each earlier job, one after another. Not measured. A removed job's files are not known.
