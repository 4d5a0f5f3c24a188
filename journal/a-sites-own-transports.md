# A site's own transports

**The problem.** Every job was held to TCP between nodes, also one that never left its site, and Debian's MPICH used TCP even within a
node: 6 to 9 µs a message against 0.2 to 0.6.

**Who chooses.** An operator could already set `UCX_TLS` or `OMPI_MCA_pml` for all ranks, but what suits a job at one site breaks a job
across sites, and the file cannot tell them apart. So the setting names devices, and the launcher derives the variables for each job. It is called
`interconnect`, since *fabric* is our overlay. At one site with no setting we choose nothing. The first plan kept TCP as the default there; but
then a site that installs Gridspan is slower at home until somebody reads a guide.

**Across sites** an MPI must use RDMA for some peers and TCP for others, and it decides by subnet prefix.

| option | outcome |
| --- | --- |
| trust the prefixes | two sites on the default prefix hang |
| tell UCX the peer's site when it creates an endpoint | the side that accepts chooses its lanes inside UCX, where we do not see it |
| put the site in every device address, under UCX's transport layer | would work for any prefix, but depends on its inner interfaces, and cannot be tried without the hardware |
| use only ports whose prefix is not the default | chosen: local, and wrong only if two operators pick the same prefix |

Open MPI 5 has no transport that does this under `ob1`, and `pml ucx` must be chosen by all sites at once, so that is left to the user.

**Shared memory under MPICH 4.0.** It leaves a node's messages to UCX. With shared memory allowed, addresses differ in length, and an endpoint
that connects on first use has to copy one without being told its length. Copying a fixed 4 KiB costs 12 MB a rank at 3,000 ranks, and reads
beyond what MPICH lent. Taking the longest value from PMI is a guess. Instead each rank puts the length in front of its own address, and takes it
off a peer's. MPICH treats the address as opaque bytes.

**Beside release 0.2**, such an address would crash an old rank, and a new reduction would deadlock with an old one. Nodes do not know the
consortium's version, and two gateways may learn of a change at different moments. So each new node counts its ranks in the first fence. An old node
adds nothing and an old gateway drops the count, so it is full either everywhere or nowhere.

**Found by trying it.**
- Without user namespaces each rank is its own Landlock domain, and MPICH 5 died in `process_vm_readv`. Such reads are now turned off there.
- Open MPI 4's `pt2pt` windows hang on `pml ucx`, under its own launcher too, so that layer gets UCX's windows.
- With `pml ucx` a rank polls two sets of sockets and slept on the wrong one: 12 s for a test of 2. It now spins.
- Two crashes in random trials at one site were the vendors' own, and recur under their launchers: MPICH 4.0's `MPI_Reduce` in place at a root other
  than 0, and Open MPI 4.1 at 17 ranks, in `MPI_Ialltoall`.

**Not done.** Nothing here has met an RDMA device; [the guide](../docs/reference/mpi.md#what-is-unproved) lists what that leaves open.
