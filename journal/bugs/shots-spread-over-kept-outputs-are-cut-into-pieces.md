# Shots that were spread over kept outputs were cut into pieces

**Found by** an independent test of the change that gave all inputs one check.

**Seen** Common-offset outputs, split by `fldr`, ran each shot in pieces.

**Cause** Files may number their shots anew, and that exception had been given to jobs' outputs too.

**Fix** What jobs have made may share no gather, as in 0.5. So a chain on shots that are numbered anew still needs `:unsorted`: to tell the two apart, a reader would have to know how the earlier job was split.

**Test** `every_kind_of_input_gets_the_verdict_of_its_files`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** None.
