# A stage of many folders ignored the rules of one

**Found by** an independent test of the guards' fixes.

**Seen.** One of a stage's 1,100 folders barred its user and set `keep = false`. He still read it.

**Cause.** Beyond 1,024 folders the deepest were replaced by their parents, and nothing looked below those.

**Fix.** A parent keeps digests of the folders that it stands for, and the host looks into exactly those: see [the design](../rules-of-kept-outputs.md). A site asks each host about all folders at once.

**Test.** `a_stage_of_very_many_folders_obeys_each_of_them_and_none_of_their_neighbours`.

**Cost.** Up to 100 kB more in such a job's description, and a few calls for each folder whenever its rules are asked for.
