# A folder was listed in another order on each host

**Found by** an independent test of what kernels read.

**Seen** Task *n* took the *n*th name of a broadcast folder. With exit 0, some shots counted twice and others never.

**Cause** Each file system has its own order, and ext4 one for each disk.

**Fix** The node answers a traced kernel's `getdents64` itself, in the order of the names' bytes, and so does `--local`. That covers every folder: those that Gridspan delivers, the sites' own, and what a kernel unpacks. To make files in a fixed order would have done nothing on ext4. Ranks of `mpirun` and untraced kernels still get their file system's order.

**Test** `every_folder_is_listed_in_the_order_of_its_names`.

**Cost** Two or more round trips to the node for each listing, and its names in the node's memory. Not measured.
