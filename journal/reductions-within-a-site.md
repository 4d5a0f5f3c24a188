# Floating-point reductions within a site

**The problem.** Within one site a sum of doubles took 3 to 10 times the vendor's time. It ran the code for many sites: up one
tree and down another, in packed copies, with every byte through one rank.

**Can the vendor do it?** That would avoid the problem, but the bits must not depend on the root, nor on which ranks share a node.

| option | why not |
| --- | --- |
| call the vendor as it is | its Reduce depends on the root, and its algorithm on the size and the nodes |
| pin it to one algorithm | each vendor and version has other settings; they also slow integer calls; and for sizes that are no power of two recursive doubling folds the first ranks, which is not our tree |
| the vendor's Allgather, then add locally | n times the bytes; kept for a few numbers, as below |
| our own exchange through a shared window | would match MPICH 5 on one node, but needs a window for every communicator, and helps only there. Not built |

**Binary blocks.** Rabenseifner's way of halving among any number of ranks cuts them into blocks such as 4 + 2 + 1. If neighbours pair
first, its order is exactly the combine tree, so nothing in the promise changed, and the old tests of the order still hold. It works in the program's
own buffers and datatype. The operands are never swapped, though that would save a copy, since it changes which NaN or which zero comes out.

Times are ours over the vendor's, for four ranks on one node. Both were called in turn within one process, on a machine with a load of 40 to 200, so
only large differences count.

- **Reduce_scatter** by halving took 3.3 and 4.5 times MPICH's at 16 MB: the pieces end at the wrong ranks, and the spare buffers
  were fresh pages each time. Now each rank gets its block from every other, in segments: 0.1 to 1.0 at 8 MB.
- **One double** under MPICH 5 took 4.4 times, since it reduces through shared memory. Each rank now writes its slot of a row of zeros, and the vendor ORs
  the rows, which no order can change: 1.2 to 1.3. I expected that to suit every vendor, and it did not (536d74a). MPICH 4.0 changes to a slower
  algorithm for the longer row (2.4 against 1.3), and Open MPI gains nothing. They use messages.
- **Describing the call** took 0.3 µs, as long as Open MPI's whole Reduce of one double. It no longer asks the vendor about `MPI_DOUBLE`,
  nor hashes counts that nobody compares.

**What is left.** From 0.5 to 32 KiB on one node MPICH 5's shared-memory collectives are 1.3 to 3.5 times as fast. A call of under a microsecond
still carries about 0.15 µs of ours. [The figures](measurements-of-the-collectives.md#within-one-site).
