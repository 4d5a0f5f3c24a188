# A hung leader with one MPI rank stopped its site

**Found by** the tests of the known issues.

**Seen.** A leading gateway's disk hung while its site had one idle rank. A job for that site never ran, although it had a healthy gateway.

**Cause.** A leader with ranks never gave way, since that halts them.

**Fix.** It gives way once it has had a hung part for 20 s while there is a job that only its site can compute. A slow leader still stays, and so does one
whose work other sites can do.

**Test.** `a_leader_with_ranks_gives_way_if_its_hung_disk_holds_up_other_jobs` in `testing/system/tests/site/sick.rs`.

**Cost.** The MPI job is then halted and restarts, as after the death of its gateway.
