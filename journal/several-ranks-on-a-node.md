# Several ranks on a node

## The problem

`--nodes K` gave a chunk one rank on each node, so a solver without threads could use only one core of each.

## The choice

The client multiplies a rank's cores, GPUs and memory by `--ranks-per-node`, and the job asks for that on each node. So the scheduler, the sites' leaders, policies and accounts needed no change. The node divides it again.

| option | verdict |
| --- | --- |
| All of a node's ranks in one sandbox, as under `mpirun` | They would share memory. But the judging of an attempt, its limits, its cache and its output all assume one program in a sandbox. Not built. |
| **A sandbox for each rank, as `--local` has always done** | Chosen. Each rank is judged as a kernel is, and rank 0 calls it like a rank of another node. The cluster and `--local` have the same layout, so an MPI's reductions give the same bits. |

A node cuts a chunk's boxes once for all its ranks. Ranks of one node talk over the network's stack, which is slower than shared memory. That has not been timed.

## A wrong guess

The first build overflowed the node's stack in the `fast` profile, since the futures of rank 0 and of the others lay in one frame. They are boxed now.
