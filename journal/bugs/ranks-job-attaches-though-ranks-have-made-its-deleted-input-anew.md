# A rank's job attached though the ranks had made its deleted input anew

**Found by** an independent test of MPI jobs.

**Seen.** A job's input was deleted. The next night's rank made it anew and submitted the job under its id, and got the old result.

**Cause.** The rank's files were compared with its site's only if the site had any.

**Fix.** They always are. A job whose input nobody has still attaches.

**Test.** `launching::a_ranks_job_attaches_to_one_whose_input_is_gone_unless_the_ranks_have_made_that_anew`.

**Cost.** None.
