# `debug` refused an unchanged chunk once its glob had grown

**Found by** an independent test of the last fixes.

**Seen.** After a `chmod` and one more shot, `debug` said that the input had changed.

**Cause.** It held all that the glob matches now against the job's digest.

**Fix.** It takes only the job's own chunks. If one of those has gone or has plainly been edited, the digest says nothing of this one, and `debug` warns.

**Test.** `debug_judges_a_touched_file_whatever_has_become_of_the_rest_of_its_glob` in `jobs/one_chunk.rs`.

**Cost.** None.
