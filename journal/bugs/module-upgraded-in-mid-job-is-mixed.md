# A job mixed two versions of a module

**Found by** the outside test of the known issues.

**Seen** A Python module was upgraded while a job ran. The job exited 0 with outputs of both versions.

**Cause** A node guessed what a kernel uses from the words of its command.

**Fix** The sandbox's seccomp filter now holds up each call that names a file, and the node notes what is there before the call goes on (`executor/src/sandbox/trace.rs`).
That needs no privilege, and sees static programs and paths that are not found. After a chunk the node looks again, hashes what is new or has moved, and has the log admit it
before the output counts (`node/reads.rs`, `protocol/src/reads.rs`). The words now decide only which of the files that were really read are the user's data, which must be
the same at every site (`node/pointers.rs`), and give the digest of the build by which outputs are compared.

A call that is held up can be interrupted by a signal, and a shell's `[ -e file ]` would then say no. So the node adds `SA_RESTART` to a shell's handler of `SIGCHLD`.
If any other signal of the kernel's own may have interrupted a call, the chunk is computed again without tracing. `ptrace` has no such trouble, but would break sanitizers and debuggers in kernels.

Still unseen are an edit that is undone before the chunk ends, if the kernel had opened the file before it, an empty file that serves as a flag where kernels may write, a change that keeps the samples and the time of a file above 1 GiB which the command does not name,
and a call that another signal interrupts, if its handler lacks `SA_RESTART`. Data whose path no word, script or parameter file spells out may differ between sites.

**Test** `whatever_changes_under_a_job_fails_it_unless_its_own_kernels_write_it` in `testing/system/tests/jobs/reads.rs`, and the last two tests in `executor/tests/kernels.rs`.

**Cost** On a busy machine a chunk of `true` took 5.5 ms in place of 3.8, one that starts Python 32 ms in place of 26, and one that imports NumPy 175 ms in place of 146. A long-lived kernel pays only for the files that it uses in that chunk.
A node's first output of a job, and any whose kernel has used a new path, waits for one entry in the log. So a site that is cut off from the scheduler holds such outputs back.
A kernel waits at its next file while its node is paused. A job fails if the system's libraries are upgraded under it, even if its program was sent.
Running a job that is done under its id exits 3 if no node can confirm its files. The log keeps up to 20,000 paths for each site of a job, and ended jobs share equal lists of software.
Records have new fields, and there are four new calls and requests. While gateways or replicas of an earlier build are left, the lists that pass through them are dropped.
