# Private files were copied for all to read

**Found by** the outside test of the shared folder.

**Seen.** A file of mode 600 in a folder of mode 700 had 644 in 755 while the job ran.

**Cause.** The client was not told the modes of the logs that it followed.

**Fix.** It is told the mode of each part of the path, and follows their changes. Drafts and displaced files wait in a folder of mode 700, and new folders are private until they get their modes.

**Test.** `a_followed_copy_is_as_private_as_the_jobs_file` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** `Written` has a new field.
