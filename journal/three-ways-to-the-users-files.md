# Three ways to the user's files, and one way back

**Without a mount.** `--send` and `--output-dir` had their own listing, merging and delivery, and a file that the user forgot to send went unnoticed.
Now a node is a client of the ordinary shared folder that has no FUSE: it copies the tree out before the ranks start, and replays what differs.

| choice | why |
| --- | --- |
| A copy for each rank, not each node | In a node's copy nothing says which rank wrote a file, so checkpoint k would hold a faster neighbour's later writes. It costs disk, so the folder is limited to 1 GiB |
| A changed file is removed and made again | The removal names the inode that was copied, and making is exclusive, so the second of two ranks always finds out. The first plan, a job-wide lock and a comparison of versions, needed a round trip more and failed on versions that a site had only previewed |

**In place.** The scheduler counts nodes by their resources, and does not know hosts. Starting anywhere and excluding nodes that fail would cost restarts, which such a job does not have.
A node could offer its mounts as resources, but a path and a device do not prove that two hosts see one folder. So the client marks its folders, the gateways ask every host once, and the job carries the
blind hosts and their slots. The scheduler takes those off the site's free slots, which errs towards waiting.

**Shares** are further writable roots of the same tree, named by absolute paths in the change set. A single file is served through its folder, with everything else hidden, since FUSE mounts here have a folder for a root.

**Placement** minimises the longest round trip among the chosen sites, since every step waits for it. The time waited is that of MPI calls over a millisecond. Counting only calls with a remote peer
would miss most of it: in a halo exchange most ranks wait for a neighbour at their own site, which waits for another site.
