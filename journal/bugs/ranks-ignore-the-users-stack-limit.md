# Ranks ignore the user's stack limit

**Found by** the outside test of the clients.

**Seen.** After `ulimit -s unlimited`, a Fortran program with large automatic arrays ran under the stock launcher, and crashed here.

**Cause.** Nothing sent the limit, so ranks had their node's.

**Fix.** The job carries it, and a rank's limit is raised to it, within the node's hard limit. It is no part of the job's identity.

**Test.** `the_users_variables_programs_and_environments_reach_the_nodes`.

**Cost.** A job has a new field, which an earlier build ignores.
