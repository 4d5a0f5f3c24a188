# A chmod of a broadcast file failed its job

**Found by** the outside test of the known issues.

**Seen** `chmod g+w model`, before the model had been read, failed the job with "it has changed".

**Cause** The stamp moves as it does for a write whose time is put back, and only a survey could be verified afterwards.

**Fix** The leader at the origin keeps the hash of each block that it reads. After a touch it hands out no more until two passes over the file agree with each other and with those hashes, and the log has the digest.

**What is left** A leader that has taken the job over still fails it for a touched file, since it cannot know what its predecessor handed out.

**Test** `a_broadcast_file_whose_stamp_moves_is_hashed_and_its_job_goes_on` in `testing/system/tests/site/exports.rs`. No test writes to the file between two of its blocks.

**Cost** Each block of an exported file is hashed once more at its origin. A touched file is read twice more.
