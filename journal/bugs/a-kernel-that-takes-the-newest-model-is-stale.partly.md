# A kernel that took the newest model was stale

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A kernel chose its model with `ls -t`, and the other one was rewritten with the same size. `--incremental` exited 0 with the old outputs.

**Cause** Of a file that is only looked at, only the size was kept.

**Fix** If a kernel lists a folder that the job points to, and looks at several entries, the log keeps their order by date. Work is reused only while that is the same.
**Still open:** a change of order in mid-job only keeps the work from being reused. The trace cannot tell `ls -t` from `ls -l`, so failing the job would fail those whose files are touched against a purge. A folder of over 1,000 entries is not ordered.

**Test** `jobs/reads.rs`, `work_is_not_reused_once_another_file_of_a_listed_folder_is_the_newest`.

**Cost** Two more looks at each entry, for each such chunk. A touch that changes the order costs the reuse. A use has a new depth, which the previous release drops with the rest of the record.
