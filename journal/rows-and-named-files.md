# Rows of ranks that take no checkpoints, and files that an argument names

## Exit 5 after a restart under `--checkpoint-on`

The audit demanded 0, and the reference said 5 if a rank other than 0 printed a row both before and after a restart. Both kept the promise of no repeated
rows with exit 0, but a job that survives a fault should not cost its user an error. So the system was changed, and not the audit.

The difficulty is that those ranks have no point of their own. Their row for step s races with rank 0's checkpoint of step s.

| option | why not |
| --- | --- |
| tell every node of rank 0's checkpoint before it returns, and cut there | a round trip for each checkpoint, and a rank that is a little late loses a row, with exit 0 |
| follow causality, as the folder does | messages within a site pass nothing of ours |
| drop every row that comes twice | a rank that prints `ok` in each step loses rows, with exit 0 |
| **bound the row's time, and let its contents decide** | chosen |

The site proxy marks each such row with the last checkpoint that it has listed, and the last that it can have heard of. A row that may be after the restart's checkpoint is
cut out of a file if it comes again. One that does not come again is exit 5, and so is any in a pipe: rows with a time in them used to stay twice, with exit 0.
So is a row that was also printed just before the checkpoint. At first a row that came before the site's listing was let stand, so that a slow row cost nothing. But it
cannot be told from one that comes again altered, so any doubt is now exit 5, and the audit may still meet that where a row loses its race with the checkpoint.

## Named files

The client hashed the files outside the job that its arguments name, and each node compared at its start. That missed three cases: a file that the user's own host lacks, one that
changes while the job runs, and another file with the same inode number at the user's site, which cloned disks give. Nodes now have the log admit a file that the user lacks,
by the rule of [divisible jobs](what-a-kernel-uses-from-outside.md), so it also holds across restarts. They look at the stamps before each checkpoint and the result.
A file that ranks may write counts as an input only at the end, if it has not changed.

Not covered: folders that an argument names, and a path that is only inside an input file, where an operator has made it readable.
