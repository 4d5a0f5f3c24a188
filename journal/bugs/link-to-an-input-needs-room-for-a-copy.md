# A link to an input needed room for a copy

**Found by** the review of the delivery's fix.

**Seen.** A job that ran `ln model staged` gave exit 5 unless the user's disk had room for a second model.

**Cause.** Every file of the result was downloaded, also those that were then replaced by links to the user's own.

**Fix.** A file that the job has only linked or moved is not downloaded while its original is there. If no link can be made, as between two disks, it is downloaded then, still before anything is changed.

**Test.** `a_linked_or_moved_file_is_downloaded_only_if_it_goes_to_another_disk` in `testing/system/tests/mpi/origin.rs`.

**Cost.** Other jobs' deliveries into the folder wait during such a late download. The result still holds the file's bytes, for a fetch into another folder.
