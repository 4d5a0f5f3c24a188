# A gather in staged files of one path at two sites was cut in two

**Found by** an independent test of the change that gave all inputs one check.

**Seen** A job on a stage of whole files ran the gather as two chunks.

**Cause** Keys were merged by path, as those of one file.

**Fix** They are merged only if the stage has divided its files.

**Test** None in the project.

**Cost** None.
