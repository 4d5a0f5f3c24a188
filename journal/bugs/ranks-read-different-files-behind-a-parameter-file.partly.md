# Ranks read different files behind a parameter file

**Found by** the outside test of the known issues.

**Seen** A parameter file named a model outside the folder, which was older at one site. The job exited 0 with a wrong sum.

**Cause** Only files that the command's words name were compared with the user's.

**Fix** In part. Data that a script or a parameter file names is compared too. So is a file below a folder that they name, if each further part of its path is one of their words, as in `$MODELS/velocity`. Ranks are not traced as kernels are: a call that a signal interrupts could not be made good by computing one chunk again. So a file is still not compared if a part of its path is computed or compiled in, if the named folder has a `bin` or `lib`, if it lies where ranks may write, or beyond 8 GiB in all, and a change in mid-job goes unnoticed.

**Test** `a_file_that_a_parameter_file_names_is_the_users_own_at_every_site` and `so_is_a_file_whose_path_ranks_put_together_from_their_words` in `testing/system/tests/mpi/files.rs`.

**Cost** Those files are hashed at each submission, and on nodes that do not share the user's storage. A pin has a new field.
