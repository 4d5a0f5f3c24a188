# The fast tier is point-to-point, and communicators are named on first use

**Within a site.** The plan was the vendor's collectives on a private communicator for each site.
But the vendor chooses its reduction order by size and count, and the order is promised; and a
private communicator for each of the program's would double the use of MPICH's few context ids. So
there is one private communicator for the whole site, made in `MPI_Init`, and Gridspan's own trees
run on it with one tag for each communicator. The binomial tree is exactly the combine order.

**Naming communicators.** Frames carry a communicator's id, which all members must agree on.

| way | why not |
| --- | --- |
| interpose every constructor, and hash the parent's id | a dozen functions, and each new MPI adds more |
| hash the members, and count communicators with those members | threads may first use two duplicates in either order |
| rank 0 names it by the vendor's own broadcast, at its first collective | chosen; costs one tunnelled broadcast a communicator |

**Catching disagreement.** Waiting for every site's claim would make each small broadcast cost the
longest delay, even at its root. Instead a leader sends its claim and goes on, and a background thread
checks the others' as they come, even after the call has returned. A site may be 64 calls ahead.
`MPI_Finalize` counts as a collective, so a rank that skips the last one is caught too.

**Two surprises from MPICH 4.0.2.** A leader that waited on its streams probed `MPI_COMM_SELF` to keep
MPI moving; MPICH makes no progress for a communicator of one, and the test that sends 8 MB across a
barrier hung. It now probes the world. And the random trials first "failed" on `MPI_Allgatherv` with
datatypes whose extents differ between ranks: MPICH's own gave "message truncated" on one site, with
none of Gridspan's collectives involved. The trials now give all ranks one type for uneven blocks.
