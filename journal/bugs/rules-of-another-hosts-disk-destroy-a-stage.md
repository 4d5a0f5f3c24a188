# The rules of another host's disk destroyed a stage

**Found by** an independent test of the export rules.

**Seen.** `keep = false` on one disk cleared a stage that came from another disk of the same path. Likewise a node's own rules were ignored, and a bare mount point lifted a bar. The fix that made stages obey their rules brought this.

**Cause.** The folder was known only by its path, and the first host to answer was believed.

**Fix.** A listing notes each folder's inode and time of birth. Only that very folder can loosen a rule or clear a stage. Another at its path can only bar users.

**Test.** `another_folder_at_a_surveys_path_neither_opens_nor_destroys_its_stage`.

**Cost.** Once a survey has been copied to a new disk, its owner can bar the users of older stages, but cannot clear those. So it is with a stage of release 0.5.

**Also seen** by `barred-user-reads-his-stage-while-its-export-is-unmounted`, which now holds. A barred user gets his stage back as soon as the export's disk is unmounted.

**Also seen** by `stage-ignores-the-rules-on-a-nodes-own-disk`, which now holds. A stage of a survey on a node's own disk ignores its rules if the gateway (or a faster node) exports a folder of the same path.
