# Without namespaces, a kernel overwrote and moved an export

**Found by** the outside test of the operator's tools.

**Seen.** An export lay in a `writable` folder. One user's kernel overwrote a shot and renamed the folder above it, and a barred user's kernel then read the survey.

**Cause.** Landlock's rights add up, so all that was read-only within a writable folder was writable. Only hidden paths were left out.

**Fix.** The rights to write are given beside what the site exports or lists as `readable`, and the rights to remove beside the way to all that it lists.
With namespaces, a job that brought its own root could write to such an export too, and no longer can.

**Test.** `a_program_changes_nothing_that_the_site_lists_within_a_writable_folder` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** Without namespaces, programs can make nothing directly in a writable folder that encloses an export, a `readable` folder or the node's software.
They can write in its other subfolders. Landlock cannot allow the one without allowing all that lies below.
