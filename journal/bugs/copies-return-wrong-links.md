# Copies returned wrong links

**Found by** the outside test of the shared folder.

**Seen.** With `--no-shared-folder`, `ln -s $PWD/x y` came back as a link into a node's scratch folder, and a write to a file with two hard links reached one name, with exit 0.

**Cause.** A link's target was returned as it was, and nothing remembered which files had other names.

**Fix.** A target in the copy becomes the same path in the user's folder, and the other way round. A write to a hard-linked file comes back, and fails the job by name.

**Test.** `links_lead_into_the_users_folder_and_hard_links_do_not_part_unnoticed` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** None.
