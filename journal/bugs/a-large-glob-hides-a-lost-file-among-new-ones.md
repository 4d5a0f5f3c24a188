# A large glob hid a lost file among new ones

**Found by** the review of the check for lost files. The script `large-glob-that-has-grown-loses-files` later confirmed the fix.

**Seen** A glob of over 2,048 files lost a few and gained hundreds. A job from another home than the last one could be accepted.

**Cause** The replicas' summary has a count and a sum for each of 2,048 buckets. A bucket that had grown was not checked.

**Fix** The scheduler then sends the client back to look closer. That fetches the old summary, and searches each bucket for a choice of its paths that gives the old count and sum.
If a bucket has over 200,000 choices, the job is refused, since a loss cannot be ruled out. That begins when 15,000 files double, or 100,000 gain 5,000, between two jobs from different homes.

**Test** `jobs/bad_input.rs`, `a_large_glob_cannot_hide_a_lost_file_among_new_ones`; and `job/matches.rs`.

**Cost** Two more round trips for a job on a large glob that has grown. A submission has a new field, and there is a new request, which is made only of a scheduler that has asked for it.
