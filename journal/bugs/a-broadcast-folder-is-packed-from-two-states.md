# A broadcast folder is packed from two states

**Found by** the outside test of the data path.

**Seen.** A folder was replaced by renaming while `run` packed it. Kernels got one file of the old and one of the new, with exit 0.

**Cause.** Each file was checked only while it was itself being read. Software was packed in the same way.

**Fix.** Every file is looked at before the first is read and after the last, and the folder itself before it is listed. Any change refuses the job.

**Test.** `a_folder_of_which_a_part_is_replaced_while_it_is_read_is_refused`.

**Cost.** Two more `stat` calls a file.
