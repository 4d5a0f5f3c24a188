# Ranks ignored the user's umask

**Found by** the outside test of the clients.

**Seen.** Under `umask 077` a job's files came back readable by all.

**Cause.** Nothing sent the umask, so ranks had their node's.

**Fix.** The job carries it, and ranks start with its bits for the group and for others. It is no part of the job's identity. With `--in-place` ranks keep the node's, since their files belong to the nodes' account and the user might be shut out.

**Test.** `ranks_have_the_users_umask` in `testing/system/tests/mpi/changes.rs`.

**Cost.** A job has a new field, which an earlier build ignores.
