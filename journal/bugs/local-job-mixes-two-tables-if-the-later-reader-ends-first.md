# A local job mixed two tables if the later reader ended first

**Found by** an independent test of the latest fixes.

**Seen.** Its rows were `old` and `new`, with exit 0.

**Cause.** The first attempt to end decided whether a file was newer than the job, and so the kernels' own.

**Fix.** It counts once any attempt has found it to be older.

**Test.** `a_replacement_is_noticed_though_the_reader_of_the_new_file_has_ended_first` in `local/outside.rs`.

**Cost.** None.
