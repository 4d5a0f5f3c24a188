# A pipeline hid a failure, and part of a chunk counted

**Found by** an independent test of the stated limits.

**Seen** In `solver | cat` the solver exited with 1 half way. The job exited with 0, and lacked that row.

**Cause** Only the first process's status was judged, and a shell gives a pipeline the status of its last program.

**Fix** The node sees every process exit. A program that fails while it writes to another's input fails the attempt if its parent is a shell that cannot have seen the status.
`sandbox/pipelines.rs` lists what is harmless: `grep`'s answer, a probe, a reader that has had enough, and a script that uses `pipefail` or `PIPESTATUS`.
`solver; tidy-up` has [a page of its own](script-that-goes-on-after-a-failure-counts.partly.md).

**Test** `jobs/pipelines.rs`.

**Cost** Two or three looks at `/proc` for each program that starts or exits. A program that rightly fails in a pipeline, and is not listed, now needs `|| true`. Not measured.
