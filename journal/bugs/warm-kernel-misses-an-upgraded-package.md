# A warm kernel ran a package that had been upgraded

**Found by** the outside test of the known issues.

**Seen** The next job returned the old package's values, or a mix.

**Cause** Nothing recorded what the kernel had imported.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). A warm kernel serves another job only if all of that is unchanged, and that job records it all as its own.

**Test** `a_warm_kernel_is_replaced_once_its_script_or_a_module_has_changed` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
