# New bytecode in a broadcast folder made another job

**Found by** the outside test of the clients.

**Seen.** After the user had imported a module from a broadcast folder, its failed job could be neither resumed nor attached to.

**Cause.** A folder was known by its archive, which must hold the bytecode so that kernels start quickly.

**Fix.** For a folder with Python's modules, the client hashes the archive once more without the bytecode that Python checks against
its source, and records that in the user's home. `resume` and a retry accept a folder of the same hash, and the job keeps its first archive.

**Test.** `a_job_is_resumed_and_attached_to_after_an_import_in_its_broadcast_folder` in `testing/system/tests/jobs/software.rs`, and
`a_folder_keeps_its_essence_only_with_the_bytecode_that_an_import_writes` in `crates/runtime/software/src/pack.rs`.

**Cost.** Such an archive is read once more, and the home keeps up to 1,000 small records in `essences`. No message changes. Without
the record, as in another home or for a job from an earlier build, a folder is still known by its archive.
