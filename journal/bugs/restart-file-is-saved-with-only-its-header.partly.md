# A restart file was saved with only its header

**Found by** the outside test of the clients.

**Seen.** Rank 0 wrote a header and closed the file, and then all ranks wrote their parts. After a restart the job exited with 0 and a wrong sum.

**Cause.** The header's close makes the calls of a whole file's.

**Fix.** Each step shows what to expect of the next, for files whose names differ only in numbers. Once a rank has made a new file longer through a second open, a shorter new one does not count, until one stays as it is. Under `--checkpoint-on`, a new file that others make longer counts at the first or second barrier after its close, whichever saw it grow last.

**What is left.** At the first step of each start nothing has been shown, and the header is the checkpoint until the parts follow. To skip every first close would leave a program that writes once with no checkpoint. A rank's second part of three counts too.

**Test.** `a_restart_file_with_only_its_header_replaces_no_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** A `stat` at each open of a matching file for writing, and at two barriers after each new one. A program that writes a whole file and then appends steps loses the checkpoint of each whole file.
