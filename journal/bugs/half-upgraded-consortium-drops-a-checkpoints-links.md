# A half-upgraded consortium dropped a checkpoint's links

**Found by** the second outside test of the operator's tools.

**Seen.** A rank on a new node kept `latest`, a link to its restart file. The scheduler was older. After a restart the link was gone, the rank began at step 0, and rows were doubled, with exit 0.

**Cause.** A new node listed links only in the checkpoint's layout, which older replicas, gateways and nodes drop.

**Fix.** The list of files again has every name that leads to a file, as older builds wrote it. A node that gets the layout leaves those names out and makes the links. Without the layout they come back as copies, as they did before the upgrade.

**Test.** `a_checkpoint_is_right_or_skipped_on_hosts_of_two_releases` in `testing/system/tests/upgrade/checkpoints.rs`.

**Cost.** Those names take room in the list's 16 MiB, but do not count as files. No byte is saved twice.
