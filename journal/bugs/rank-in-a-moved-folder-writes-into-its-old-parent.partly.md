# A rank in a moved folder wrote into its old parent

**Found by** the outside test of the shared folder.

**Seen.** Another node moved a rank's working folder. The rank saw it in its new place, but its `../summary` went to the old
parent, and `getcwd` failed.

**Cause.** [A folder in a new parent got a new number](renaming-a-folder-that-another-node-moved-fails.md), so Linux never moved
the entry that the rank was in.

**Fix.** The folder keeps its number, and Linux moves its entry. Only a thread that looks the name up again without having used
the number, as Linux does when it could not move the entry, is given a new one. What remains is as on NFS: until the node looks up
the new name, `..` leads to the old parent. Linux resolves `..` without asking the mount, and FUSE has no notice that moves an
entry. It also stays behind if the node first meets the new name in a rename.

**Test.** The habit `following` of `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** Renaming a folder that another node has moved looks its path up twice.

**Considered since, and not built.** The rename could wait until every node has looked up the new name. But Linux holds both parents' locks during a rename, so two nodes that each
move a folder into `done/` would wait for each other. To refuse the move while another node works in the folder would refuse the many programs that never use `..`.
To guess from a thread's lookups that it has come by `..` would leave `getcwd` wrong, which asks the mount nothing.
