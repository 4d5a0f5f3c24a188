# Without namespaces, a local kernel has the machine's `/tmp`

**Seen** A kernel's `rm -rf /tmp/*` under `--local` empties the real folder. Two kernels that use one name there read each other's data.

**Cause** An account with no user namespaces can mount nothing, so only `$TMPDIR` can be a kernel's own.

**Ending** A stated limit: the same program does the same when it is run by hand. The job's own scratch space goes with `/tmp`, and the job then fails and leaves its earlier output alone.
The check of this ending objected that a user's own loop is serial, and `--local` is not. So a job that runs several kernels at once there says so.

**Not chosen, and not built** A refusal would end `--local` in most containers, also for the kernels that never touch `/tmp`.
Landlock grants by folder, so it cannot tell a kernel's own file in `/tmp` from an older one. To forbid writing there would let a script that ignores errors read a stale scratch file, which is [a wrong answer that we have had](local-kernel-reads-an-old-scratch-file-in-tmp.md).

**Tests** The two that begin with `without_namespaces_` in `testing/system/tests/jobs/own_files.rs`. Each runs its kernel by hand too, in a `/tmp` of its own.
