# A rank in a moved folder wrote into its old parent

**Found by** the outside test of the shared folder.

**Seen.** Another node moved a rank's working folder. The rank saw it in its new place, but its `../summary` went to the old
parent, and `getcwd` failed.

**Cause.** [A folder in a new parent got a new number](renaming-a-folder-that-another-node-moved-fails.md), so Linux never moved
the entry that the rank was in.

**Fix.** The folder keeps its number, and Linux moves its entry. Only a thread that looks the name up again without having used
the number, as Linux does when it could not move the entry, is given a new one. That left a gap: until the node looked up
the new name, `..` led to the old parent. Linux resolves `..` without asking the mount, and FUSE has no notice that moves an
entry.

**Test.** The habit `following` of `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** Renaming a folder that another node has moved looks its path up twice.

**The second fix.** A folder's move now returns only once every other node that knows the folder has looked up its new path. That had been rejected, because Linux holds both parents' locks
during a rename: two nodes that each move a folder into `done/` would wait for each other. So a node whose lookup is slow reads in `/proc` which folders its processes work in or have open,
and answers at once if none of them is misplaced. Only nodes that move each other's working folders at the same instant still wait, and the job then restarts and says why.
The thread that looks up first drops its share of the node's descriptors, or a killed node would wait for its own mount for ever.

It costs one more round trip between sites for each move of a folder. The habit `following_unawares` tests it. To refuse the move would have refused the many programs that never use `..`.
