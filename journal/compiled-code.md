# Keeping what a kernel compiles

Devito compiles its operators for every shot, because each chunk starts with an empty `$TMPDIR`: 7.3 s a shot against 4.8.

One folder for each user and host, shared by all its kernels, is what a cluster has. It was rejected. Speculative attempts are killed all the time, and
one that dies while compiling leaves a lock or half a library for every later chunk. So each running kernel has a folder to itself, from a pool for its user,
and the folder goes back only if the kernel succeeds. Each slot then compiles once, and they do so side by side in the first round anyway. The folder is hashed
when it goes back and when it is taken, since it is on a disk and its code is run.

Most compilers take a variable. Devito does not: it uses fixed names in `$TMPDIR`. Those are links into the folder, and to keep the working folder empty,
`$TMPDIR` is now the sandbox's `/tmp`. With a small acoustic operator, the compiler took 0.49 s of the first chunk, and nothing of later chunks or of the user's next job.
Another user's first chunk compiled again.
