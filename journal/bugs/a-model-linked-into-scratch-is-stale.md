# A named file was overlooked unless the kernel opened it by that name

**Found by** the review of the tracing of reads.

**Seen** A kernel that linked its model into its scratch folder, resolved its links, or copied it only if it was newer, gave stale or mixed results with exit 0. [Tracing](module-upgraded-in-mid-job-is-mixed.md) had caused it.

**Cause** The check of the files that a command names was dropped for traced kernels, and the trace had only another name of the file, or its size.

**Fix** A named file counts whole if the kernel has used it under any name or in any way, or if the trace is incomplete.

**Test** `jobs/reads.rs`, `a_named_file_counts_however_the_kernel_comes_to_it`.

**Cost** Each chunk looks at each named file once more.
