# A software archive is not the folder that it holds

**Found by** the outside test of the data path.

**Seen.** `--software X.tar` dropped all under `dev/`. And an archive with only `lib/` gave kernels the node's own library.

**Cause.** `dev/` was always left out, for the sake of root file systems. And any lone folder but `bin` was taken for a wrapper around the software.

**Fix.** `dev/` is left out only of a root file system. The usual folders of a prefix, such as `lib`, are never taken for a wrapper.
At first this refused an ordinary account's archive that had a device, as the review of the clients' fixes found. Devices that cannot be made are now passed over.

**Test.** `an_archive_gives_the_same_files_as_its_folder`.

**Cost.** An archive that cannot be packed is unpacked twice.
