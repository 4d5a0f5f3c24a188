# A rank that worked in place read and overwrote a colleague's private file

**Found by** the outside test of the operator's tools.

**Seen.** A group's folder held one of Ada's, closed to the group and open to the nodes' account. Eve ran `mpirun --in-place` in the group's folder, and her rank read and overwrote Ada's file.

**Cause.** The mark proves a right to the top folder alone, but ranks got the whole tree with the nodes' rights.

**Fix.** Each node compares its own rights below the folder with those of the account that owns the mark, by modes and POSIX access lists. It mounts read-only what the user may not change,
and refuses the job for what she may not read or enter, or if it has no namespaces. Such a folder was hidden at first. The review then got a sum over an empty folder, with exit 0, for a user whose group the node did not know.

A mark of the nodes' own account used to skip the search, as that of a site with one account. But one job's rank could make the next job's mark. It now stands for an account with no groups.
So a site with one account searches too, and is refused a colleague's file that only a group may read. A secret in the mark would not help, since the user knows it. A setuid file beside it, which no rank can make,
would spare such sites, at the price of a second file to make and clear up; it was not built. Nodes that run as root still believe root's mark.

**Still open.** The search covers 20,000 entries, once, so a user who sets out to can bury a folder or rename it meanwhile.
What the nodes' account owns is not withheld. Only ranks that run under their user's account would close all of this, and that needs root.

**Test.** `what_a_colleague_has_opened_only_to_the_nodes_is_found` in `crates/mpi/gang/src/rank_launcher/colleagues.rs`.

**Cost.** Where users and nodes have different accounts, each node examines up to 20,000 entries when a job starts. A right that the user has only by an NFSv4 access list,
or by a group of which neither the node nor the top folder tells, is not recognised, and her job is refused. Her own folder within a colleague's read-only one is read-only too.
