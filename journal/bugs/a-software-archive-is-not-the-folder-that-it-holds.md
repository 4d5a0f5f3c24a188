# A software archive is not the folder that it holds

**Found by** the outside test of the data path.

**Seen.** `--software X.tar` dropped all under `dev/`. And an archive with only `lib/` gave kernels the node's own library.

**Cause.** `dev/` was always left out, for the sake of root file systems. And any lone folder but `bin` was taken for a wrapper around the software.

**Fix.** `dev/` is left out only of a root file system. The usual folders of a prefix, such as `lib`, are never taken for a wrapper.

**Test.** `an_archive_gives_the_same_files_as_its_folder`.

**Cost.** An archive that cannot be packed, or has devices that the user cannot make, is unpacked twice. One that has a device and is no root file system is now refused, as its folder is.
