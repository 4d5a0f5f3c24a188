# Local kernels without namespaces shared a scratch file

**Found by** an independent test of the fixes to what kernels read.

**Seen** Kernels gathered rows in `/tmp/rows` with `>>`. Each chunk printed the earlier chunks' rows too, with exit 0.

**Cause** A kernel could add to any file there, and read what others had left.

**Fix** An attempt fails, and names `$TMPDIR`, if it reads a file that another has left or to which it has added after another. All may still add to a log.

**Test** `nor_does_it_read_what_earlier_chunks_have_left_there_although_all_may_add_to_a_log`.

**Cost** On such a machine, kernels can no longer share a table through `/tmp`. They have `$GRIDSPAN_CACHE`.
