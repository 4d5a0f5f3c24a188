# A warm kernel ran a script that had been edited

**Found by** the outside test of data and reuse.

**Seen** With `--warm -b script=kernel.py -- python {script}` the next job ran the old script.

**Cause** Every broadcast file was taken for data, which a warm kernel reads again for each job.

**Fix** A file that follows an interpreter in the command, or that is a script, a program or a library by its name or its first bytes, is part of the kernels' key. Code that is none of these still passes for data.

**Test** `a_warm_kernel_is_replaced_once_its_script_or_a_module_has_changed` in `testing/system/tests/jobs/reads.rs`.

**Cost** Such files are hashed once for each job and node.
