# A last checkpoint's update was not applied

**Found by** an independent test of the stated limits.

**Seen.** A job updated a part of the user's image and ran out of restarts. Its restart file came back, but the update only beside the image.

**Cause.** A checkpoint holds only the bytes that the job wrote, and did not say which others are the original's.

**Fix.** It now lists those, and the file's length. If the original is untouched in the job's own folder, the delivery makes the whole file from both. The original is kept as `NAME.before-ID`, since a second attempt could not make the file again without it.

To save the original with each checkpoint was rejected: a large input with one changed header would cross the links.

**Test.** `changes::a_last_checkpoints_update_is_made_in_the_file`.

**Cost.** The delivery copies the file, and needs room for that.
