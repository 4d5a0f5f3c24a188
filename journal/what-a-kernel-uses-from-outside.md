# What a kernel uses from outside its job

[One register of reads](one-register-of-reads.md) has since replaced these rules.

## The problem

`./migrate vfile=/mnt/velocity` read last week's model at three sites, and exited 0. So did a job during which two sites upgraded the kernel, a
`resume` while the only site with the old build was away, and a used `--id` after the kernel had been mended. A node hashed its installed program once, told
the log in the background, and only `resume` looked at it.

## The choice

One rule in the log (`Record::admit`) now covers all of these. A node's outputs count only once the log has admitted what the node found: a build, which
is the site's own, and the files that arguments name, which are everybody's. After each chunk the node compares stamps, and hashes again if one has moved.

- **The first output waits for the log.** Sending the digests with the site's reports would cost nothing, but a partial could then be saved while
  the evidence against it was lost with its site. The question is asked while the first chunk runs, and a gateway asks once for all its nodes.
- **The log is asked only once a kernel has outlasted its start**, 200 ms. A site that lacks a program fails at once, and its operator must be
  able to install it in mid-job.
- **A misfit is refused, and not recorded.** So the kept work is never mixed, and `resume` works once the program is put back.
- **Two builds at one site** may be two kinds of node, or an upgrade. Failing both would fail every site with two versions of the C library. The
  gateway asks its nodes: if the earlier build is still on any, both are admitted. A node that sees its own files change needs no such question.
- **A named file that kernels may write** could be a log or a model. It counts as an input once it is older than the job and has outlasted a chunk unchanged.
- **A silent site at `resume`** is not waited for. Unless another site has the same build, the kept work is computed again.

Not covered: folders that an argument names, since they may hold a whole survey, and what a program finds only as it runs. Each node hashes a named file
for itself, so a very large one delays the first outputs.
