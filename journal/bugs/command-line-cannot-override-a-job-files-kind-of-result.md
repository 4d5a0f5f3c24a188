# The command line could not change a job file's kind of input or result

**Found by** the outside test of the clients.

**Seen** `--reduce concat`, `--result` and `--input` were refused for what the file said.

**Cause** Options were overridden one by one, so the file's `cells` or `tasks` stayed beside options that exclude them.

**Fix** An option on the command line drops those of the file that cannot go with it.

**Test** `jobs/own_files.rs`, `the_command_line_can_choose_another_kind_of_input_or_result_than_the_job_file`.

**Cost** None.
