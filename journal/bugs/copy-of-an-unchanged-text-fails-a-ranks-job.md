# Copying an unchanged text home failed a rank's job

**Found by** `launching::a_job_that_a_rank_submits_has_the_files…`, which failed once under load.

**Seen** A rank wrote a text file again as it was, and a job that it submitted on that file exited with 1.

**Cause** By reading: `mpirun` took the file for a log and replaced the user's with a copy, while the job was reading it.

**Fix** A file that has those bytes already is left alone.

**Test** `a_text_that_a_rank_has_written_again_as_it_was_is_left_alone`.

**Cost** None.
