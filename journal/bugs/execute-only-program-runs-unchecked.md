# A program that may only be run was not checked

**Found by** an independent test of kernels and their nodes.

**Seen** Two versions of a model, and of the solver, were mixed.

**Cause** The node may not read such a process's memory, which only kept its work from being reused. And all unreadable files had one digest.

**Fix** The job fails, and says to give `--allow-untraced`, which `resume` takes too. One site or `--site-builds` does not imply it: neither says that files stay as they are. An unreadable file is known by its size and its stamp. The ranks of `mpirun` get only the latter.

**Test** None of its own: it needs a second account.

**Cost** Such jobs need the option.
